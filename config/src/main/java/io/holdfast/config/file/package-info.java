/**
 * Owns the formats of cluster.toml, sessions.csv, instruments.csv and brokers.csv. Every error is a {@link
 * io.holdfast.config.ConfigException} that names the file, line and cause. Depends on config and Jackson; node code
 * never uses it.
 */
package io.holdfast.config.file;
