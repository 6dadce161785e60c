/** Owns {@code holdfast bench}: its scenarios, their targets and its output. Depends on the testbed and on loadgen. */
package io.holdfast.testbed.bench;
