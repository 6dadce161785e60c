/**
 * Record pools, a text pool and a hash index over paged regions. They know nothing of orders, grow without copying,
 * and depend only on {@code engine.memory}. Handle 0 is the null handle in all of them.
 */
package io.holdfast.engine.matching.table;
