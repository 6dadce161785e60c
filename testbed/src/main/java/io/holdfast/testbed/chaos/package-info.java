/** Owns {@code holdfast chaos}: its fault schedule and the injection of each fault. Depends on the testbed and on loadgen. */
package io.holdfast.testbed.chaos;
