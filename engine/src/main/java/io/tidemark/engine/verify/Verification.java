package io.tidemark.engine.verify;

import java.util.List;

/**
 * The outcome of comparing an index with the data.
 *
 * @param exact whether no entry is missing or extra, and a followed table has its source's rows; duplicate record keys are a fault of the data, not of the index
 * @param rows the live rows at the instant
 * @param missing at least this many rows have no entry; a file whose entries are only wrong counts as one
 * @param extra at least this many entries have no row, counted in the same way
 * @param duplicateKeys live rows that share their record key with an earlier one, which only a first import can cause
 * @param problems the first few, for people
 */
public record Verification(
        boolean exact, long instant, long rows, long missing, long extra, long duplicateKeys, List<String> problems) {}
