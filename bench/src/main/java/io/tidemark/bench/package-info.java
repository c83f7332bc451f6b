/** The {@code bench} and {@code demo} commands. */
package io.tidemark.bench;
