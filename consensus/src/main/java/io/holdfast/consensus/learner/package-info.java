/** Replicas that never vote: their log, and what a voter runs to serve them. It uses nothing of {@code raft}. */
package io.holdfast.consensus.learner;
