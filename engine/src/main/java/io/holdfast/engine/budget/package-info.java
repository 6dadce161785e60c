/**
 * The replicated part of the memory and disk budgets: the quota that decides which sessions get no new orders. The
 * leader computes it, in {@code matcher.budget}. Among the engine packages it may depend on {@code memory}.
 */
package io.holdfast.engine.budget;
