/**
 * Owns the exchange of report records between matchers, the decision that a record is lost, and the metrics of the
 * engine's scrub. May depend on config, engine, platform and protocol.
 */
package io.holdfast.matcher.repair;
