/**
 * What one session may take of the venue: its share of the leader's work, its rate limits, its share of the matchers'
 * storage, and how much it may waste before it is logged out. Depends on {@code config} and the protocol. See
 * journal/session-isolation.md.
 */
package io.holdfast.gateway.admission;
