/**
 * The tables that let a bulk cancel take effect at once and be reported later: barriers, the sweep queue and its
 * credits.
 */
package io.holdfast.engine.matching.bulk;
