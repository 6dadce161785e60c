/** Allocation-free queues that the rest of the gateway builds on. Depends on no other Holdfast package. */
package io.holdfast.gateway.buffer;
