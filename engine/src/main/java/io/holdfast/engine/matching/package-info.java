/**
 * Order matching. {@link io.holdfast.engine.matching.MatchingEngine} is the entry point. The subpackages own the tables,
 * and this package has the operations that span them. It is deterministic, does no I/O, and keeps all of its state in
 * {@code engine.memory}.
 */
package io.holdfast.engine.matching;
