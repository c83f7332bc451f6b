/** What a table remembers about the columns of its imported files. */
package io.tidemark.engine.columns;
