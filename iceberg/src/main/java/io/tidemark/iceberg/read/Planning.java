package io.tidemark.iceberg.read;

import io.tidemark.engine.NodeContext;
import io.tidemark.engine.plan.RowFiles;
import org.jspecify.annotations.Nullable;

/**
 * How to plan for one client.
 *
 * @param rowFiles null if it must be given the table's own files
 */
public record Planning(
        NodeContext context, Dialect dialect, @Nullable RowFiles rowFiles, EarlySettling earlySettling) {}
