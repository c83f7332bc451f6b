/** Reads the Iceberg tables that are followed, through Iceberg's own catalog clients and manifest readers. */
package io.tidemark.iceberg.follow;
