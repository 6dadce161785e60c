/**
 * Decides which member should lead. {@link io.holdfast.consensus.leadership.LeadershipPolicy} reads the protocol's state
 * through {@link io.holdfast.consensus.leadership.ReplicaView}, and acts only through {@link
 * io.holdfast.consensus.leadership.LeadershipOutput}. An election may ask it whether a member is too slow. It depends only on
 * the message codecs, so it cannot change a term, a vote or the log: a wrong decision costs time, and never an entry.
 */
package io.holdfast.consensus.leadership;
