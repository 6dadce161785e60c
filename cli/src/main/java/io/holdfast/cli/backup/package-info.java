/** Owns the backup directory, and the commands that write, verify and restore it. May depend on cli.operator and cli.records. */
package io.holdfast.cli.backup;
