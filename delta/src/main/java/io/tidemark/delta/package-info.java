/** Follows Delta Lake tables, with Delta Kernel over the node's own store. */
package io.tidemark.delta;
