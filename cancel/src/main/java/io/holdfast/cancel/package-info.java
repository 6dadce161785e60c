/**
 * What matchers and gateways alike do with copies of another gateway's held requests: store them durably, and have the
 * leader commit them unless that gateway does. Depends on the platform and the protocol.
 */
package io.holdfast.cancel;
