/** JMH benchmarks of single components. May depend on any product module; none depends on it. */
package io.holdfast.benchmarks.micro;
