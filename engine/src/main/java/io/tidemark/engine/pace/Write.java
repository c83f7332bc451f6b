package io.tidemark.engine.pace;

import java.time.Duration;

/**
 * What the governor learns from one commit.
 *
 * @param writing the time for its parts, as far as their writers told
 * @param roundsInTail how many rounds of settling the table's tail would take
 */
public record Write(String table, Duration writing, Duration call, long bytes, double roundsInTail) {}
