/** The rings and counters between a matcher's event loops. It depends on no other matcher package. */
package io.holdfast.matcher.channel;
