/** One cache over the disks of all the servers. */
package io.tidemark.node.cache;
