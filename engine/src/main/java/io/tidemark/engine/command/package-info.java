/** Requests that a table's sequencer carries out. */
package io.tidemark.engine.command;
