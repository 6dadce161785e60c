/** Owns the client side of the operator protocol, as a blocking API. Depends on config, protocol and platform. */
package io.holdfast.control.operator;
