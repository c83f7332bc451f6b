/** Which nodes a server hears from, and the feature level that they can all read. */
package io.tidemark.node.roster;
