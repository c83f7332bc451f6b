/** Checking, decompressing and decoding pages. */
package io.tidemark.format.parquet.page;
