/** Owns the commands for market data: its subscribers' logins, and a live view of a book. Depends on no sibling package. */
package io.holdfast.cli.feed;
