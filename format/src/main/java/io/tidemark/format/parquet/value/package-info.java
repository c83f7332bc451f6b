/** Stored values as a table's values and keys. */
package io.tidemark.format.parquet.value;
