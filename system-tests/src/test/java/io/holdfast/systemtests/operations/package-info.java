/** The procedures of docs/operations.md, carried out through the launcher on real processes. */
package io.holdfast.systemtests.operations;
