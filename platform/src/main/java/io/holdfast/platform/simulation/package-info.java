/**
 * A seeded, deterministic {@link io.holdfast.platform.Environment} with virtual time and fault injection, for tests and
 * for a matcher's warm-up. Depends on the platform and logging packages.
 */
package io.holdfast.platform.simulation;
