package io.tidemark.engine.pace;

import java.time.Duration;

/**
 * What the governor learns from one commit.
 *
 * @param time writing its parts, as far as their writers told, and the commit call
 * @param roundsInTail how many rounds of settling the table's tail would take
 */
public record Write(String table, Duration time, long bytes, double roundsInTail) {}
