/** The real servers and workers, and their clients, as simulated processes. */
package io.tidemark.simulation.cluster;
