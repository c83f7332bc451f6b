package io.tidemark.engine.lookup;

import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.liveness.FileCheck;
import io.tidemark.engine.liveness.TableView;
import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.key.KeyBatchBuilder;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Column;
import io.tidemark.format.vector.DeletionVector;
import io.tidemark.store.BulkReads;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.VectorRef;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Turns candidates into rows. It drops the dead ones, and those that only share a hash with what was asked for. */
final class RowFetcher {
    @SuppressWarnings("ArrayRecordComponent")
    private record Candidates(DataFile file, int[] positions) {}

    private record Fetched(List<Row> rows, FileCheck check) {}

    private final TableView view;
    private final KeptFetches fetches;
    private final KeyRanges ranges;
    private final ReadTrace trace;
    private final int wantedColumns;
    /** The wanted columns, and then any that only the checks need. */
    private final List<Column> settledColumns;

    private final List<Column> unsettledColumns;
    private final List<Column> hashedColumns;
    private final List<Column> keyColumns;

    RowFetcher(
            TableView view,
            KeptFetches fetches,
            IndexSpec index,
            KeyRanges ranges,
            List<Column> wanted,
            ReadTrace trace) {
        this.view = view;
        this.fetches = fetches;
        this.ranges = ranges;
        this.trace = trace;
        this.wantedColumns = wanted.size();
        this.hashedColumns = index.layout() == Layout.HASH ? index.columns() : List.of();
        this.keyColumns = view.state().schema().keyColumns();
        this.settledColumns = union(wanted, hashedColumns);
        this.unsettledColumns = union(settledColumns, keyColumns);
    }

    /** Addresses must ascend, and name files that are in the table. */
    List<Row> fetch(long[] addresses) {
        boolean bulk = addresses.length > Lookup.FIRST_BATCH;
        List<Fetched> fetched =
                view.fanout().map(byFile(addresses), file -> bulk ? BulkReads.during(() -> fetch(file)) : fetch(file));
        view.liveness().confirm(fetched.stream().map(Fetched::check).toList());
        List<Row> live = new ArrayList<>();
        for (Fetched ofFile : fetched) {
            for (Row row : ofFile.rows()) {
                if (!ofFile.check().superseded().kills(Address.position(row.address()), view.instant())) {
                    live.add(row);
                }
            }
        }
        return live;
    }

    /** Whether the row's record key is one that was asked for, live or not. Only for a record-key index. */
    boolean matches(long address) {
        DataFile file = Objects.requireNonNull(view.file(Address.fileId(address)));
        KeyBatch key = keysOf(read(file, keyColumns, new int[] {Address.position(address)}), keyColumns, keyColumns);
        return ranges.contains(key.bytes(), key.offsets()[0], key.offsets()[1]);
    }

    private List<Candidates> byFile(long[] addresses) {
        List<Candidates> files = new ArrayList<>();
        for (int first = 0, end = 0; first < addresses.length; first = end) {
            long fileId = Address.fileId(addresses[first]);
            while (end < addresses.length && Address.fileId(addresses[end]) == fileId) {
                end++;
            }
            int[] positions = Arrays.stream(addresses, first, end)
                    .mapToInt(Address::position)
                    .toArray();
            files.add(new Candidates(Objects.requireNonNull(view.file(fileId)), positions));
        }
        return files;
    }

    private Fetched fetch(Candidates candidates) {
        DataFile file = candidates.file();
        boolean overlap = candidates.positions().length == 1 && startSlowVector(file);
        int[] positions = overlap
                ? candidates.positions()
                : Arrays.stream(candidates.positions())
                        .filter(sparedByVector(file))
                        .toArray();
        boolean unsettled = view.liveness().unsettled(file);
        List<Column> columns = unsettled ? unsettledColumns : settledColumns;
        List<Object[]> values = read(file, columns, positions);
        @Nullable KeyBatch hashed = hashedColumns.isEmpty() ? null : keysOf(values, columns, hashedColumns);
        @Nullable KeyBatch keys = unsettled ? keysOf(values, columns, keyColumns) : null;
        Fetched fetched = new Fetched(new ArrayList<>(), view.liveness().check(file));
        IntPredicate spared = overlap ? sparedByVector(file) : _ -> true;
        for (int i = 0; i < positions.length; i++) {
            if (spared.test(positions[i])
                    && (hashed == null
                            || ranges.contains(hashed.bytes(), hashed.offsets()[i], hashed.offsets()[i + 1]))) {
                if (keys != null) {
                    fetched.check().offer(positions[i], keys.bytes(), keys.offsets()[i], keys.offsets()[i + 1]);
                }
                fetched.rows()
                        .add(new Row(Address.of(file.id(), positions[i]), Arrays.copyOf(values.get(i), wantedColumns)));
            }
        }
        return fetched;
    }

    /** One row is most likely live, so it is fetched while a vector that must come from the store is on its way. */
    private boolean startSlowVector(DataFile file) {
        boolean slow = view.fanout().cold()
                && file.vector() instanceof VectorRef stored
                && !view.readers().vectors().cached(stored.slice());
        if (slow) {
            view.fanout().startIfFree(() -> view.readers().vector(file));
        }
        return slow;
    }

    private IntPredicate sparedByVector(DataFile file) {
        DeletionVector vector = view.readers().vector(file);
        return position -> !vector.kills(position, view.instant());
    }

    private List<Object[]> read(DataFile file, List<Column> columns, int[] positions) {
        if (columns.isEmpty() || positions.length == 0) {
            return Collections.nCopies(positions.length, new Object[0]);
        }
        trace.fetchedRows(() -> "Fetched " + positions.length + " candidates from "
                + file.source().location());
        return fetches.fetch(file, columns, positions);
    }

    private static KeyBatch keysOf(List<Object[]> rows, List<Column> rowColumns, List<Column> keyColumns) {
        KeyBatchBuilder keys = new KeyBatchBuilder(rowColumns, keyColumns);
        rows.forEach(keys::add);
        return keys.batch();
    }

    private static List<Column> union(List<Column> first, List<Column> second) {
        List<Column> all = new ArrayList<>(first);
        for (Column column : second) {
            if (all.stream().noneMatch(other -> other.id() == column.id())) {
                all.add(column);
            }
        }
        return all;
    }
}
