/**
 * The matcher process: one event loop that joins the replicated log, the engine and the links. It may depend on its
 * subpackages and on the consensus, engine, config, protocol and platform modules.
 */
package io.holdfast.matcher;
