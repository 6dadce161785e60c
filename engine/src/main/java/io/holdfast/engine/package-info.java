/**
 * The deterministic state machine of a matcher. {@link io.holdfast.engine.Engine} is its only entry point: it decodes
 * log entries, deduplicates requests and routes reports. May depend on its subpackages, platform and protocol.
 */
package io.holdfast.engine;
