/** Runs the stages around matching on helper threads. It depends only on the platform. See journal/decisions/engine-pipeline.md. */
package io.holdfast.engine.pipeline;
