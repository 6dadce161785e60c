/**
 * Owns the {@code holdfast} command's entry point, exit codes, shared options and output formats. Each subpackage
 * holds one group of commands. May depend on every product module; none depends on it.
 */
package io.holdfast.cli;
