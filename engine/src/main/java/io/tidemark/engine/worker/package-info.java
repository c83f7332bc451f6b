/** The worker. */
package io.tidemark.engine.worker;
