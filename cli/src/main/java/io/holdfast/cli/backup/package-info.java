/** Owns the backup directory, and the commands that write, verify and restore it. May depend on control and records. */
package io.holdfast.cli.backup;
