package io.tidemark.engine.pace;

import java.time.Duration;

/**
 * What the governor learns from one commit.
 *
 * @param time storing its parts, as far as their writers told, and the commit call
 * @param load the {@link Load} by which it raises the least pace of upkeep
 */
public record Write(String table, Duration time, double load) {}
