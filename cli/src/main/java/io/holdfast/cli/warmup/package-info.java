/** Runs a leader's code on a simulated cluster before a real matcher needs it. Depends on no other package of the CLI. */
package io.holdfast.cli.warmup;
