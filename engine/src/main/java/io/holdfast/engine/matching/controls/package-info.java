/** What the venue permits: the sessions' policies, the firms' kill switches and limits, and the trading hours. */
package io.holdfast.engine.matching.controls;
