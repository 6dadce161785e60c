/** Owns the record of all that the brokers sent and received, in memory and on disk. Depends on no other package. */
package io.holdfast.loadgen.history;
