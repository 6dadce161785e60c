/**
 * A matcher's part in held requests: it keeps the gateways' copies and, as leader, commits those that any node forwards.
 * Depends on the {@code cancel} module and {@code matcher.replica}.
 */
package io.holdfast.matcher.cancel;
