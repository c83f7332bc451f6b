/** Nodes show each other that they use the very same store, and not another or a copy, before they deal with each other. */
package io.tidemark.engine.cluster.identity;
