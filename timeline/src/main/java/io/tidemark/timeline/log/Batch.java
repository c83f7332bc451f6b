package io.tidemark.timeline.log;

import io.tidemark.timeline.change.Change;
import java.util.List;

/**
 * The contents of one log slot: records with consecutive instants.
 *
 * @param token random, so that a writer can recognise its own put
 * @param previousToken that of the slot before, which ties the batch to one place in one log
 */
public record Batch(String token, String previousToken, long timeMillis, List<Change> changes) {}
