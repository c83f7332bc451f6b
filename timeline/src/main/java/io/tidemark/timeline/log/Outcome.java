package io.tidemark.timeline.log;

import io.tidemark.timeline.state.TableState;
import java.time.Duration;

/**
 * A change that was not refused.
 *
 * @param instant the change's own, or the earlier one that already had its effect
 * @param state the table just after the change was decided
 * @param lockTime from the start of deciding its batch until that was durable
 */
public record Outcome(long instant, boolean recorded, TableState state, Duration lockTime) {}
