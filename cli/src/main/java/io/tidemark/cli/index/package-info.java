/** Commands for indexes. */
package io.tidemark.cli.index;
