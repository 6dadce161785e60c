/**
 * What every node does for operators: the role check, and its history of commands, outages and failovers. May depend on
 * {@code platform} and {@code protocol}.
 */
package io.holdfast.admin;
