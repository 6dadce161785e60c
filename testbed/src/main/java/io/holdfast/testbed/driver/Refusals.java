package io.holdfast.testbed.driver;

/**
 * The kind of the refusals in a burst.
 *
 * @param runLength how many share a record
 * @param includesReplaces whether the generator's replaces are refused too, or only its new orders
 */
public record Refusals(int runLength, boolean includesReplaces) {}
