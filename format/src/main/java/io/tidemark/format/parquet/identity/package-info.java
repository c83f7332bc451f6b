/** Whether a data file is still the one that was committed, whatever happened to its ETag. */
package io.tidemark.format.parquet.identity;
