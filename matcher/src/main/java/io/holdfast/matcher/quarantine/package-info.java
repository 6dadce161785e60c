/**
 * What a replica does about a request on which its engine throws or hangs, and the markers with which an operator refuses one.
 * It may use {@code replica}. See journal/decisions/quarantine.md.
 */
package io.holdfast.matcher.quarantine;
