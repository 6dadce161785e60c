/**
 * Owns the log, the term and vote, and the checkpoint: in memory, on disk and through recovery. Depends on the platform
 * and the generated codecs, and knows nothing about members or messages.
 */
package io.holdfast.consensus.storage;
