/**
 * Owns the messages of the log and of the links between nodes: their limits here, and their generated codecs in {@code
 * protocol.sbe}. Depends on no other Holdfast package.
 */
package io.holdfast.protocol;
