/** Commands that change a table's rows. */
package io.tidemark.cli.write;
