package io.tidemark.connector;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A data file that has matches.
 *
 * @param location not percent-encoded
 * @param positions of its live matches, ascending. If null, it is to be read whole, with its deletes.
 * @param sequence Iceberg's data sequence number, if the plan's paths are exact
 * @param partition likewise: the id of its spec, and then for each field {@code /LENGTH:TEXT}, or only the slash for null
 * @param constants the values of its identity partitions as text, by field id
 */
@SuppressWarnings("ArrayRecordComponent")
public record PlannedFile(
        String location,
        long size,
        long rows,
        int @Nullable [] positions,
        long sequence,
        String partition,
        Map<Integer, String> constants) {}
