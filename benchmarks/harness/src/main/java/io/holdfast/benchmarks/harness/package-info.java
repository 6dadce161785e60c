/**
 * The open-loop echo harness: replica processes, load, leader faults and the rate search. It depends on no engine and
 * not on Agrona, so every engine's class path can hold it.
 */
package io.holdfast.benchmarks.harness;
