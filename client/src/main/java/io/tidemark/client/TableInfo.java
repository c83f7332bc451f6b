package io.tidemark.client;

import io.tidemark.format.schema.ColumnDefinition;
import java.util.List;

/**
 * A table at its latest instant.
 *
 * @param storedRows superseded rows count until they are compacted
 */
public record TableInfo(
        String name,
        String id,
        List<ColumnDefinition> columns,
        List<String> key,
        long retainSeconds,
        long eraseSeconds,
        long instant,
        long oldestInstant,
        long files,
        long storedRows,
        long bytes,
        long unsettledKeys,
        List<IndexStatus> indexes) {}
