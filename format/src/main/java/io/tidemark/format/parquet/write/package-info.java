/** From rows to pages, and from pages to a file. */
package io.tidemark.format.parquet.write;
