/** The customer's lake: its files as stock writers make them, and the Iceberg table that holds them. */
package io.tidemark.bench.lake;
