/** Runs a node's code on a simulated cluster before the real one needs it. Depends on no other package of the CLI. */
package io.holdfast.cli.warmup;
