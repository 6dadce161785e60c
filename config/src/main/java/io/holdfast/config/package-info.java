/**
 * Owns the cluster's configuration as plain data, password hashes and the metrics registry. Depends on platform and
 * protocol. Reading and writing files belongs to {@code io.holdfast.config.file}.
 */
package io.holdfast.config;
