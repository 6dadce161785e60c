/** Owns the result of a run: latency figures and their text, JSON and CSV forms. Depends on history and check. */
package io.holdfast.loadgen.report;
