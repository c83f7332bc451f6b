/** Plans for the connectors of query engines, which know a table by its identity and read its files themselves. */
package io.tidemark.node.plan;
