/**
 * The links to gateways: requests in, and status, reports, resends and session definitions out. Among the matcher
 * packages it may depend on {@code replica}.
 */
package io.holdfast.matcher.delivery;
