/** Takes tables in place from Iceberg or from folders, and writes them out as Iceberg. */
package io.tidemark.iceberg.transfer;
