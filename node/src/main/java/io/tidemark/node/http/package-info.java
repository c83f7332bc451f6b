/** HTTP on Jetty: routing, guards, limits, errors and calls between nodes. It knows nothing of tables. */
package io.tidemark.node.http;
