/** Order entry, session policies, the trading day and outages, seen from a broker's socket. */
package io.holdfast.systemtests.features;
