/**
 * Owns the log, the term and vote, and the checkpoint: in memory, on disk, through recovery and in the scrub. Depends on
 * the platform and the generated codecs, and knows nothing about members or messages.
 */
package io.holdfast.consensus.storage;
