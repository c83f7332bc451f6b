/** A file's schema, and where its chunks lie. */
package io.tidemark.format.parquet.footer;
