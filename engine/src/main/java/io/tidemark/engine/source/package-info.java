/** A table that the engine follows, as snapshots and the changes between them. It knows no format's metadata. */
package io.tidemark.engine.source;
