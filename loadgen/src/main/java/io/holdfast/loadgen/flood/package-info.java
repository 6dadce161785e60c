/**
 * One broker that tries to stop the venue, for {@code holdfast bench} and the simulation. Depends on the platform,
 * {@code config} and {@code fix}, and on no other part of the load generator.
 */
package io.holdfast.loadgen.flood;
