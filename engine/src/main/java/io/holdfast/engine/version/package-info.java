/** The cluster version in force, which selects the rules. Among the engine packages it may depend on {@code memory}. */
package io.holdfast.engine.version;
