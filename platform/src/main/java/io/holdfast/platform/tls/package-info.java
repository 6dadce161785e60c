/** TLS as a decorator of {@link io.holdfast.platform.Network}. May depend on the platform package alone. */
package io.holdfast.platform.tls;
