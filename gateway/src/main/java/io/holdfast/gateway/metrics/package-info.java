/** The gateway's counters. Depends on {@code config} and {@code fix.session}. */
package io.holdfast.gateway.metrics;
