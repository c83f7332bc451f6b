/** The process: its options, and the wiring of a store, the engine and the HTTP API. */
package io.tidemark.node;
