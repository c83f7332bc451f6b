/** An Iceberg or Delta table for the cluster to follow, whose rows are known without applying any delete file. */
package io.tidemark.simulation.source;
