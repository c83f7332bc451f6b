/** A build, from its plan through the backfill and the debt to the final check. */
package io.tidemark.engine.build;
