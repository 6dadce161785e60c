/** The FIX session protocol and bad input, seen from a broker's socket. docs/fix-conformance.md gives the results. */
package io.holdfast.systemtests.conformance;
