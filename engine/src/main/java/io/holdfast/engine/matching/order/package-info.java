/**
 * The order records, the requests that create and change them, and the venue's ID counters. Every other package of
 * matching builds on it.
 */
package io.holdfast.engine.matching.order;
