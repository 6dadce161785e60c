/**
 * Owns what {@code demo}, {@code bench} and {@code chaos} share: a temporary local cluster, and a load under which
 * faults are injected. Depends on the local cluster, the operator client and loadgen.
 */
package io.holdfast.testbed;
