/** Scans of keys and rows, and fetches by position. */
package io.tidemark.format.parquet.read;
