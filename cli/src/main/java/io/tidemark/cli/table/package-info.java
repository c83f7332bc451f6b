/** Commands for tables and their upkeep. */
package io.tidemark.cli.table;
