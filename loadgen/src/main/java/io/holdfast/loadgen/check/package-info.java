/**
 * Owns the check of recorded broker traffic against the venue's promises. Depends only on the history package, and on
 * none of the venue's code.
 */
package io.holdfast.loadgen.check;
