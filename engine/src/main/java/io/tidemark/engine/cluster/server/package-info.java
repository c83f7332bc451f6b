/** The server: finding tables, following them, and taking over as sequencer. */
package io.tidemark.engine.cluster.server;
