/**
 * The matchers' memory and disk budgets. Each matcher measures its own and tells its peers, and the leader turns the
 * smallest into a quota in the log. Among the matcher packages it may depend on {@code replica}.
 */
package io.holdfast.matcher.budget;
