/**
 * Owns the {@code holdfast} command's entry point. Each subpackage holds one group of operator commands. May depend
 * on every product module; none depends on it.
 */
package io.holdfast.cli;
