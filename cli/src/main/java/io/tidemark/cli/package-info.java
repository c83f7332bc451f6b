/** The {@code tidemark} command. */
package io.tidemark.cli;
