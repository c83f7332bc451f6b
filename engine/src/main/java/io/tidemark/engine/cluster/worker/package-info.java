/** The worker. */
package io.tidemark.engine.cluster.worker;
