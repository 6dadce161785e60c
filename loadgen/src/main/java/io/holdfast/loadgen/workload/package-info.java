/** Owns what the brokers trade and when. Depends on the history and options packages, and knows nothing of FIX. */
package io.holdfast.loadgen.workload;
