/** Owns a cluster's directory and the node processes on this machine. Depends on the operator client and config. */
package io.holdfast.node.local;
