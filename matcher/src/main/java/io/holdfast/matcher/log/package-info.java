/**
 * The consensus loop: the log, the links between matchers, and the proposals. Among the matcher packages it may depend on
 * {@code channel}, {@code repair} and {@code replica}.
 */
package io.holdfast.matcher.log;
