/** Parts: what a writer uploads ahead of a commit, and how a server reads it back. */
package io.tidemark.format.part;
