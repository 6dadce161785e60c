/** Runs a node's code on a simulated cluster before the real one needs it. Depends on no other package of this module. */
package io.holdfast.node.warmup;
