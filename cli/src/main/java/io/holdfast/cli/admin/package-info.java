/** Owns the commands that inspect or change a running cluster. Depends on the operator client, config and fix. */
package io.holdfast.cli.admin;
