/** What a node measures about itself. */
package io.tidemark.node.metrics;
