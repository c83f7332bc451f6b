/** Who may do what: tokens, and the files that hold them. */
package io.tidemark.node.access;
