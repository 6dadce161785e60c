/** Owns what all commands share: exit codes, common options, output formats and polling. Depends on config and platform. */
package io.holdfast.control;
