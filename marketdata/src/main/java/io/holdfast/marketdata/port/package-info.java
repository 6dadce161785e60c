/** Owns what the two ports share: connections, their limits, and whether the feed is current. Depends on no sibling package. */
package io.holdfast.marketdata.port;
