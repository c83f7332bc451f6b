/** Commands that read rows. */
package io.tidemark.cli.read;
