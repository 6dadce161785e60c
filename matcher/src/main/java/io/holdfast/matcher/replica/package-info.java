/**
 * What every part of a matcher shares: the replica's state, the entry being gathered, the checksum comparison and the
 * checks of inbound messages. It depends on no other matcher package.
 */
package io.holdfast.matcher.replica;
