package io.tidemark.engine;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.format.tail.TailBudget;
import io.tidemark.timeline.state.PackedFiles;
import java.util.Map;

/**
 * The pace and size of background work. None of it affects an answer.
 *
 * @param upkeepMillis between rounds of folding and compaction
 * @param cleanMillis between rounds of cleanup; a short retention shortens it
 * @param checkpointSlots the log slots between checkpoints; it grows in step with a checkpoint of over 4 MiB
 * @param taskRows the measure of a task: one sorts or settles up to twice as many rows, and merges up to three times
 * @param segmentRows the most rows that a backfill puts into one run. From a 32nd of this on it shuffles in larger units.
 * @param smallRunRows runs below this size form the lowest merge tier
 * @param packParts the most parts whose keys one task of settling reads
 * @param settleMillis between rounds of settling through a record-key index
 * @param settleKeys with this many unsettled keys a round begins even if it must read every key. Such a round settles up to half as many again, and one through the index two fifths.
 * @param settleRowsPerKey such a round counts as quick if it reads at most this many rows for each unsettled key
 * @param keyIndexRows a keyed table of this size that takes writes gets a record-key index unasked
 * @param tailHeapKeys the most unsettled keys of a table that a server holds, by default a quarter of its heap. Reads that need more are turned away.
 * @param fileRows the most rows that compaction puts into one file
 * @param fileBytes the most bytes that it puts into one file
 * @param planRowsPerMatch a plan copies the matching rows if their files have this many rows for each
 * @param boundsFiles the file ids whose statistics are stored together
 * @param spreadPages workers read a batch of a lookup's rows, or of footers, if it takes this many pages
 * @param openTables a server that has this many tables open closes the idle ones
 * @param idleMillis the least time with no request after which a table is idle
 * @param digestMillis how long a table has had no build before the sums of its new files are taken
 * @param pageFiles the files in a page of a table's list, up to the default. A table with under twice as many has no pages.
 * @param receiptsPerRun how many receipts of request ids and uploads move to the store at once
 */
public record Settings(
        long upkeepMillis,
        long cleanMillis,
        long checkpointSlots,
        long taskRows,
        long segmentRows,
        long smallRunRows,
        long packParts,
        long settleMillis,
        long settleKeys,
        long settleRowsPerKey,
        long keyIndexRows,
        long tailHeapKeys,
        long fileRows,
        long fileBytes,
        long planRowsPerMatch,
        long boundsFiles,
        long spreadPages,
        long openTables,
        long idleMillis,
        long digestMillis,
        long pageFiles,
        long receiptsPerRun) {

    public static final Settings DEFAULT = new Settings(
            60_000,
            120_000,
            500,
            4 << 20,
            1L << 36,
            1 << 18,
            256,
            2000,
            20_000_000,
            4,
            250_000_000,
            Runtime.getRuntime().maxMemory() / 4 / TailBudget.BYTES_PER_KEY,
            1 << 19,
            512 << 20,
            1024,
            256,
            64,
            8,
            5000,
            10_000,
            PackedFiles.MOST_FILES,
            1 << 18);

    private static final ObjectMapper BY_NAME =
            new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

    public int filesPerPage() {
        return (int) Math.min(pageFiles, PackedFiles.MOST_FILES);
    }

    /** Overrides settings by their names in snake case. */
    public Settings with(Map<String, String> overrides) {
        ObjectNode values = BY_NAME.valueToTree(this);
        overrides.forEach((name, value) -> {
            if (!values.has(name) || !value.matches("[1-9][0-9]{0,11}")) {
                throw ErrorCode.INVALID.error("Invalid setting " + name + "=" + value
                        + ": give a positive whole number for one of " + values);
            }
            values.put(name, Long.parseLong(value));
        });
        return BY_NAME.convertValue(values, Settings.class);
    }
}
