/** What all of a sequencer's background jobs are made of. */
package io.tidemark.engine.job;
