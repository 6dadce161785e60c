/** Owns a node's process: its event loop, signals and HTTP endpoints. Depends on matcher, gateway, config and platform. */
package io.holdfast.node;
