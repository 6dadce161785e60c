/**
 * All that a node takes from the machine: the {@link io.holdfast.platform.Environment} interfaces, their production
 * implementation {@link io.holdfast.platform.EventLoop}, and the identity of a data directory. Depends on Agrona and
 * SLF4J, and on no other package of the project.
 */
package io.holdfast.platform;
