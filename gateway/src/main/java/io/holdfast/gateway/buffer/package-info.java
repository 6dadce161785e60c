/** Allocation-free queues that the rest of the gateway builds on. Depends only on the protocol. */
package io.holdfast.gateway.buffer;
