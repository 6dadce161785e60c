/** The decode and index stages, and the groups in which requests pass from them to the match stage. */
package io.holdfast.engine.matching.stage;
