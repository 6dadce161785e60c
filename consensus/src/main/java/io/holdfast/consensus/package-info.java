/** The contract between a matcher and its replicated log. Depends on the platform's interfaces only. */
package io.holdfast.consensus;
