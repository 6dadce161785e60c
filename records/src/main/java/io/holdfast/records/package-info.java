/**
 * Owns the readers of the venue's records, and the audit and export commands. May depend on control, consensus, engine
 * and fix.
 */
package io.holdfast.records;
