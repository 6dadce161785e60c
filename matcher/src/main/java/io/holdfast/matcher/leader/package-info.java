/**
 * The commands that a leader originates: the initial import, ticks, checksums, lost gateways and the scheduled close.
 * Each is idempotent, so a new leader starts them afresh. Among the matcher packages it may depend on {@code replica}.
 */
package io.holdfast.matcher.leader;
