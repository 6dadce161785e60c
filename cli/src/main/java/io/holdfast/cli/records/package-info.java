/** Owns the commands that read the venue's records: audit, export and archive. May depend on cli.operator. */
package io.holdfast.cli.records;
