/** Wraps Trino's Iceberg connector. Only the coordinator talks to Tidemark, and only to choose a scan's splits. */
package io.tidemark.trino;
