/**
 * A seeded, deterministic {@link io.holdfast.platform.Environment} with virtual time and fault injection, published as
 * the platform's test-jar. Depends on the platform package alone, and on no test library.
 */
package io.holdfast.platform.simulation;
