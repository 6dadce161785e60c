/** Owns the {@code load} and {@code check} commands. Depends on the loadgen and config modules. */
package io.holdfast.testbed.load;
