/** Virtual time, threads, the network, the store, and their faults. */
package io.tidemark.simulation.world;
