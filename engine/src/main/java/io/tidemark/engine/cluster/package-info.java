/** Servers, workers and what passes between them. */
package io.tidemark.engine.cluster;
