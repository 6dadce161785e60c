/** Ordered messages between two event loops of one node. It depends only on {@code Environment}. */
package io.holdfast.platform.ring;
