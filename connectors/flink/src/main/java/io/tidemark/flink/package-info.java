/** Flink's lookup joins, answered from an index in batches. */
package io.tidemark.flink;
