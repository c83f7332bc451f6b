/** Copying a running cluster into a place from which another can start. */
package io.tidemark.engine.backup;
