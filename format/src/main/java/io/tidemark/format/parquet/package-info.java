/** Parquet files as tables see them. The packages below are this one's internals. */
package io.tidemark.format.parquet;
