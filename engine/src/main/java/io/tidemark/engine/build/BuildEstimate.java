package io.tidemark.engine.build;

import io.tidemark.core.HeapGate;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Storage;
import io.tidemark.engine.dispatch.TaskBoard;
import io.tidemark.format.parquet.read.KeyScan;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.RunSample;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.change.StateMachine;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.FileSet;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * What an index would take, from a sample of the table. The constants are those of journal/runs/estimates.md.
 *
 * @param rows that a build would read, dead ones included
 * @param seconds on the workers that are there now, or on one core if there are none
 * @param requests to the store
 */
public record BuildEstimate(long rows, long bytes, double seconds, long requests) {
    private static final int PLACES_SAMPLED = 16;
    private static final int ROWS_PER_PLACE = 8192;
    private static final long MOST_KEY_BYTES_PER_PLACE = 1 << 20;
    private static final long HEAP_BYTES = 96 << 20;

    private static final double CORE_SECONDS_PER_ENTRY = 50e-9;
    private static final double CORE_SECONDS_PER_COVERING_ENTRY = 300e-9;
    private static final double CORE_SECONDS_PER_KEY_BYTE = 2e-9;
    private static final double CORE_SECONDS_PER_INDEX_BYTE = 20e-9;
    private static final double CORE_SECONDS_PER_FILE = 2e-3;
    private static final double SECONDS_OF_STEPS = 0.1;
    private static final double SECONDS_OF_STEPS_WITH_A_DISTANT_STORE = 0.8;

    /** A core then has up to two slots, and also sends and receives the pieces. */
    private static final double SLOWNESS_OF_A_SLOT_WITH_A_DISTANT_STORE = 1.8;

    /** A piece's put, its directory and its blocks, and the shards that it becomes. */
    private static final int REQUESTS_PER_PIECE = 16;

    private record Place(DataFile file, int row) {}

    /** Changes nothing. Throws {@code invalid} if the table cannot have that index. */
    public static BuildEstimate of(NodeContext node, TaskBoard board, TableState table, IndexPlanned plan) {
        plan.check(table.header());
        IndexSpec index = StateMachine.apply(table, plan.withDefaultLayout(), 0)
                .indexes()
                .lastEntry()
                .getValue()
                .spec();
        long heapBytes = Math.min(HEAP_BYTES, HeapGate.CAPACITY);
        return HeapGate.during(node.scheduler(), heapBytes, "an estimate", () -> {
            FileSet.Totals files = table.files().stored();
            RunSample sample = new RunSample(index);
            List<Place> places = placesIn(table);
            long ranges = 0;
            for (int number = 0; number < places.size(); number++) {
                ranges +=
                        read(node, index, places.get(number), number, sample, heapBytes * (number + 1) / places.size());
            }
            double scale = (double) files.rows() / Math.max(1, sample.rows());
            long bytes = sample.bytesFor(files.rows());
            double perEntry = index.covering() ? CORE_SECONDS_PER_COVERING_ENTRY : CORE_SECONDS_PER_ENTRY;
            double coreSeconds = scale * (sample.entries() * perEntry + sample.keyBytes() * CORE_SECONDS_PER_KEY_BYTE)
                    + bytes * CORE_SECONDS_PER_INDEX_BYTE
                    + files.files() * CORE_SECONDS_PER_FILE;
            long taskRows = node.settings().taskRows();
            int slots = Math.max(1, board.slotsOf(WorkersWanted.workersFor(files.rows(), files.files(), taskRows)));
            double unlimited = node.store().distance().near()
                    ? SECONDS_OF_STEPS + coreSeconds / slots
                    : SECONDS_OF_STEPS_WITH_A_DISTANT_STORE
                            + coreSeconds * SLOWNESS_OF_A_SLOT_WITH_A_DISTANT_STORE / slots;
            double limited = plan.maxRowsPerSecond() == 0 ? 0 : (double) files.rows() / plan.maxRowsPerSecond();
            return new BuildEstimate(
                    files.rows(),
                    bytes,
                    Math.round(10 * Math.max(unlimited, limited)) / 10.0,
                    files.files() * (1 + Math.ceilDiv(ranges, Math.max(1, places.size())))
                            + REQUESTS_PER_PIECE * Math.ceilDiv(files.rows(), taskRows));
        });
    }

    /** Evenly spread over the live files' rows. They begin at a file's start where that keeps them apart. */
    private static List<Place> placesIn(TableState table) {
        long gap = Math.max(ROWS_PER_PLACE, table.files().live().rows() / PLACES_SAMPLED);
        List<Place> places = new ArrayList<>();
        long next = 0;
        long start = 0;
        for (Iterator<DataFile> files =
                        table.filesAt(table.instant(), FileQuery.ANY).iterator();
                files.hasNext() && places.size() < PLACES_SAMPLED; ) {
            DataFile file = files.next();
            for (int row = 0; next < start + file.rows(); row = (int) Math.min(row + gap, file.rows())) {
                places.add(new Place(file, row));
                next += table.files().live().rows() <= (long) PLACES_SAMPLED * ROWS_PER_PLACE
                        ? Math.min(ROWS_PER_PLACE, file.rows() - row)
                        : gap;
            }
            start += file.rows();
        }
        return places;
    }

    /** Returns how many requests the file's columns take. The sample stops growing at {@code mostHeapBytes}. */
    private static int read(
            Storage node, IndexSpec index, Place place, int number, RunSample sample, long mostHeapBytes) {
        KeyScan scan = index.entries(node.parquet().open(place.file.source()));
        int ranges = scan.storedRanges().size();
        long most = sample.keyBytes() + MOST_KEY_BYTES_PER_PLACE;
        scan.run(place.row, (int) Math.min((long) place.row + ROWS_PER_PLACE, place.file.rows()), keys -> {
            if (sample.keyBytes() < most && sample.memoryBytes() < mostHeapBytes) {
                sample.add(number, keys);
            }
        });
        return ranges;
    }
}
