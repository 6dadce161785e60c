/** Encodes the reports, and holds the subscriptions to status reports. */
package io.holdfast.engine.matching.report;
