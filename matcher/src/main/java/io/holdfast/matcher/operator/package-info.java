/** The links to operators: status, commands and listings. Among the matcher packages it may depend on {@code replica}. */
package io.holdfast.matcher.operator;
