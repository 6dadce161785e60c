/** Owns {@code holdfast demo}. Depends on the local cluster and on loadgen. */
package io.holdfast.testbed.demo;
