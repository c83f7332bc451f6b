/** Shows a table's instants as snapshots, and plans scans through its indexes. */
package io.tidemark.iceberg.read;
