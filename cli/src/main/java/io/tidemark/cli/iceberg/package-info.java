/** The command that writes a table out as Iceberg. */
package io.tidemark.cli.iceberg;
