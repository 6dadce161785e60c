/**
 * Owns this matcher's archive files: it writes, verifies, repairs, serves and deletes them. May depend on
 * matcher.replica.
 */
package io.holdfast.matcher.archive;
