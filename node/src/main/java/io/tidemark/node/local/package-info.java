/** A cluster of processes on one machine. */
package io.tidemark.node.local;
