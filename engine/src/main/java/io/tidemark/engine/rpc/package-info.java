/** Messages between nodes, and how nodes find the servers. */
package io.tidemark.engine.rpc;
