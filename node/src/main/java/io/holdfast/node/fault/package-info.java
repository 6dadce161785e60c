/** Injects the disk, clock and network faults of a fault file into a node's process. Depends on config, control and platform. */
package io.holdfast.node.fault;
