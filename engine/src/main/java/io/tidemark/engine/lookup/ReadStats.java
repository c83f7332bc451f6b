package io.tidemark.engine.lookup;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an answer cost.
 *
 * @param indexReads index directories, blocks and tail probes consulted, cached or not
 * @param dataReads times that rows were fetched from a data file by position
 * @param filesScanned data files read without an index's help
 * @param indexes the names of those that a query has searched, or null for another read
 */
public record ReadStats(
        long indexReads,
        long dataReads,
        long filesScanned,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> indexes) {}
