/** The flight recorder, which samples a node's metrics and threads from a thread of its own. It may use no other package of {@code node}. */
package io.holdfast.node.flight;
