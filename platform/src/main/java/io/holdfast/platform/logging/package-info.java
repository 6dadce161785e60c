/** The process's log output. The only package that may depend on Logback; all others use SLF4J. */
package io.holdfast.platform.logging;
