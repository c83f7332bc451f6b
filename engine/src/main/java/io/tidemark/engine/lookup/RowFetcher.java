package io.tidemark.engine.lookup;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.ReadRoom;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.liveness.FileCheck;
import io.tidemark.engine.liveness.TableView;
import io.tidemark.engine.lookup.SpreadFetch.Want;
import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.key.KeyBatchBuilder;
import io.tidemark.format.key.KeyBuffer;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Column;
import io.tidemark.store.BulkReads;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.SourceKey;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Turns candidates into rows. It drops the dead ones, and those that only share a hash with what was asked for. */
final class RowFetcher {
    @SuppressWarnings("ArrayRecordComponent")
    private record Candidates(DataFile file, int[] positions) {}

    private final TableView view;
    private final KeptFetches fetches;
    private final @Nullable SpreadFetch spread;
    private final KeyRanges ranges;
    private final ReadTrace trace;
    private final ReadRoom answer;
    private final Portions portions;
    private final int wantedColumns;
    /** The wanted columns, and then any that only the checks need. */
    private final List<Column> plainColumns;

    private final List<Column> keyedColumns;
    private final @Nullable IndexTerms hashedTerms;
    private final List<Column> keyColumns;

    /** Whether the checks get the rows' keys from here. Otherwise they read what they need. */
    private final boolean offersKeys;

    /** Set if a followed table's source deletes by just the key that is sought. */
    private final byte @Nullable [] soughtKey;

    private @Nullable Supplier<LongPredicate> untouched;
    private boolean exactTimes;

    RowFetcher(
            TableView view,
            KeptFetches fetches,
            SpreadFetch spread,
            @Nullable IndexSpec index,
            KeyRanges ranges,
            List<Column> wanted,
            ReadRoom answer,
            ReadTrace trace) {
        this(view, fetches, spread, ranges, index, wanted, answer, trace);
    }

    /** For addresses that come from no index. */
    RowFetcher(TableView view, List<Column> wanted, ReadRoom answer, ReadTrace trace) {
        this(
                view,
                new KeptFetches((file, columns, positions, room) ->
                        view.readers().parquet().fetch(file.source(), columns, positions, room)),
                null,
                new KeyRanges(List.of()),
                null,
                wanted,
                answer,
                trace);
    }

    private RowFetcher(
            TableView view,
            KeptFetches fetches,
            @Nullable SpreadFetch spread,
            KeyRanges ranges,
            @Nullable IndexSpec index,
            List<Column> wanted,
            ReadRoom answer,
            ReadTrace trace) {
        this.view = view;
        this.fetches = fetches;
        this.spread = spread;
        this.ranges = ranges;
        this.trace = trace;
        this.answer = answer;
        this.portions = new Portions(answer);
        this.wantedColumns = wanted.size();
        this.hashedTerms = index != null && index.layout() == Layout.HASH ? index.terms() : null;
        this.plainColumns = union(wanted, hashedTerms == null ? List.of() : hashedTerms.sources());
        TableState state = view.state();
        boolean seeksDeletedKeys = state.following() != null
                && index != null
                && ranges.allExact()
                && index.terms().leadingColumns().size() == index.terms().size()
                && SourceKey.same(index.terms().leadingColumns(), state.deleteKey());
        this.soughtKey =
                seeksDeletedKeys && ranges.oneKey() ? ranges.ranges().getFirst().from() : null;
        // Such keys have many dead versions, whose rows are not worth a fetch.
        this.offersKeys = !seeksDeletedKeys && RowKeys.canBeOffered(state, state.deleteKey(), plainColumns);
        this.keyColumns = offersKeys ? state.deleteKey() : List.of();
        this.keyedColumns = union(plainColumns, keyColumns);
    }

    /** Before the first fetch: gives the addresses of rows whose keys have no write in the tail. */
    RowFetcher exempting(@Nullable Supplier<LongPredicate> rows) {
        untouched = rows;
        return this;
    }

    RowFetcher withExactTimes(boolean exact) {
        exactTimes = exact;
        return this;
    }

    ReadRoom answerRoom() {
        return answer;
    }

    int batchesAhead() {
        return answer.frugal() ? 0 : Batches.AHEAD;
    }

    /** Addresses must ascend, and name files that are in the table. */
    Iterator<Row> fetch(long[] addresses) {
        return portions.of(addresses.length, (from, to, room) -> fetch(Arrays.copyOfRange(addresses, from, to), room));
    }

    /** The same for entries of a sorted index, in their order. */
    Iterator<Row> fetch(List<Entry> entries) {
        return portions.of(entries.size(), (from, to, room) -> fetch(entries.subList(from, to), room));
    }

    /** Empty if the rows are too large to hold together. */
    Optional<List<Row>> fetchAtOnce(long[] addresses) {
        return portions.atOnce(room -> fetch(addresses, room));
    }

    private List<Row> fetch(List<Entry> entries, ReadRoom room) {
        Map<Long, Row> live = fetch(
                        entries.stream().mapToLong(Entry::address).sorted().toArray(), room)
                .stream()
                .collect(Collectors.toMap(Row::address, row -> row));
        return entries.stream()
                .filter(entry -> live.containsKey(entry.address()))
                .map(entry -> new Row(
                        entry.address(),
                        Objects.requireNonNull(live.get(entry.address())).values(),
                        entry.key()))
                .toList();
    }

    /** A row's values are read with the key that may show it to be dead. If they cannot be, the keys go first. */
    private List<Row> fetch(long[] addresses, ReadRoom room) {
        try {
            return fetchAndCheck(addresses, room);
        } catch (DamagedObjectException damage) {
            if (!UnreadableValues.mayExplain(damage)) {
                throw damage;
            }
            long[] left = byFile(addresses).stream()
                    .flatMapToLong(candidates -> {
                        DataFile file = candidates.file();
                        RoaringBitmap rows = RoaringBitmap.bitmapOf(candidates.positions());
                        return (file.source().location().equals(damage.location())
                                        ? UnreadableValues.liveAmong(rows, view, file, room)
                                        : rows)
                                .stream().mapToLong(position -> Address.of(file.id(), position));
                    })
                    .toArray();
            if (left.length == addresses.length) {
                throw damage;
            }
            return left.length == 0 ? List.of() : fetch(left, room);
        }
    }

    private List<Row> fetchAndCheck(long[] addresses, ReadRoom room) {
        List<Candidates> files = byFile(addresses);
        Supplier<List<FileCheck>> checking = () -> check(files, addresses, room);
        Scheduler scheduler = view.readers().scheduler();
        // One row is most likely live, so on a cold store it is fetched while its deletes are looked for.
        boolean overlap = addresses.length == 1
                && !plainColumns.isEmpty()
                && view.fanout().cold();
        CompletableFuture<List<FileCheck>> checked =
                overlap ? scheduler.fork(checking) : CompletableFuture.completedFuture(checking.get());
        List<Object[]> early = overlap
                ? read(files.getFirst().file(), keyedColumns, files.getFirst().positions(), room)
                : null;
        List<FileCheck> checks = scheduler.awaitWhileWanted(checked);
        if (untouched != null) {
            LongPredicate exempt = untouched.get();
            checks.forEach(check -> check.exemptFromTail(
                    position -> exempt.test(Address.of(check.file().id(), position))));
        }
        List<Want> wants = IntStream.range(0, files.size())
                .mapToObj(i -> early != null
                        ? new Want(
                                files.get(i).file(), keyedColumns, files.get(i).positions())
                        : want(files.get(i).positions(), checks.get(i)))
                .toList();
        Map<Long, List<Object[]>> known =
                early != null ? Map.of(files.getFirst().file().id(), early) : ofWorkers(wants, room);
        IntFunction<List<Row>> fetchFile = i ->
                fetch(wants.get(i), checks.get(i), known.get(files.get(i).file().id()), room);
        boolean bulk = addresses.length > Lookup.FIRST_BATCH;
        // A count has thousands of files with nothing to read, which are not worth a thread.
        List<Integer> toRead = IntStream.range(0, files.size())
                .filter(i -> !wants.get(i).columns().isEmpty())
                .boxed()
                .toList();
        Iterator<List<Row>> read = view.fanout()
                .map(toRead, i -> bulk ? BulkReads.during(() -> fetchFile.apply(i)) : fetchFile.apply(i))
                .iterator();
        List<List<Row>> fetched = new ArrayList<>();
        for (int i = 0; i < files.size(); i++) {
            fetched.add(wants.get(i).columns().isEmpty() ? fetchFile.apply(i) : read.next());
        }
        view.liveness().confirm(checks);
        return IntStream.range(0, files.size())
                .boxed()
                .flatMap(i ->
                        fetched.get(i).stream().filter(row -> !checks.get(i).kills(Address.position(row.address()))))
                .toList();
    }

    private List<FileCheck> check(List<Candidates> candidates, long[] addresses, ReadRoom room) {
        List<DataFile> files = candidates.stream().map(Candidates::file).toList();
        if (!offersKeys && soughtKey == null) {
            return view.liveness().checkSeeking(files, addresses, this::soughtKeys, room);
        }
        List<FileCheck> checks = view.liveness().checkOffering(files, addresses, room);
        if (soughtKey != null) {
            // A row has the sought key, or is not wanted anyway.
            for (int i = 0; i < checks.size(); i++) {
                for (int position : candidates.get(i).positions()) {
                    if (!checks.get(i).kills(position)) {
                        checks.get(i).offer(position, soughtKey, 0, soughtKey.length);
                    }
                }
            }
            view.liveness().confirm(checks);
        }
        return checks;
    }

    /** Whether the row's record key is one that was asked for, live or not. Only for a record-key index. */
    boolean matches(long address) {
        DataFile file = Objects.requireNonNull(view.file(Address.fileId(address)));
        try (ReadRoom room = answer.part()) {
            // The row is most likely the answer, and this read is kept for that.
            KeyBatch key = keysOf(
                    read(file, keyedColumns, new int[] {Address.position(address)}, room),
                    keyedColumns,
                    IndexTerms.of(keyColumns));
            return ranges.contains(key.bytes(), key.offsets()[0], key.offsets()[1]);
        }
    }

    /** They spare a hot key the reading of its dead versions. */
    private Set<KeyDigest> soughtKeys() {
        return hashedTerms != null
                        && hashedTerms.leadingColumns().size() == hashedTerms.size()
                        && view.state().tail().log().isOn(hashedTerms.leadingColumns())
                ? ranges.keysAloneWithTheirHash()
                : Set.of();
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

    private Want want(int[] candidates, FileCheck check) {
        int[] positions = Arrays.stream(candidates)
                .filter(position -> !check.kills(position))
                .toArray();
        return new Want(
                asRead(check.file()),
                offersKeys && Arrays.stream(positions).anyMatch(check::needsKey) ? keyedColumns : plainColumns,
                positions);
    }

    private Map<Long, List<Object[]>> ofWorkers(List<Want> wants, ReadRoom room) {
        Map<Long, List<Object[]>> rows = spread == null ? Map.of() : spread.fetch(wants, room);
        for (Want want : wants) {
            if (rows.containsKey(want.file().id())) {
                trace.fetchedRows(() -> "Workers fetched " + want.positions().length + " candidates from "
                        + want.file().source().location());
            }
        }
        return rows;
    }

    /** @param known the wanted values, if they have been read already */
    private List<Row> fetch(Want want, FileCheck check, @Nullable List<Object[]> known, ReadRoom room) {
        int[] positions = want.positions();
        List<Column> columns = want.columns();
        boolean needsKeys = offersKeys && Arrays.stream(positions).anyMatch(check::needsKey);
        List<Object[]> values = known != null ? known : read(check.file(), columns, positions, room);
        @Nullable
        BitSet matching =
                hashedTerms == null ? null : ranges.rowsIn(values, hashedTerms.keysOfRows(columns, new KeyBuffer()));
        @Nullable KeyBatch keys = needsKeys ? keysOf(values, columns, IndexTerms.of(keyColumns)) : null;
        List<Row> rows = new ArrayList<>();
        for (int i = 0; i < positions.length; i++) {
            if (matching == null || matching.get(i)) {
                if (keys != null) {
                    check.offer(positions[i], keys.bytes(), keys.offsets()[i], keys.offsets()[i + 1]);
                }
                rows.add(new Row(
                        Address.of(check.file().id(), positions[i]), Arrays.copyOf(values.get(i), wantedColumns)));
            }
        }
        return rows;
    }

    private List<Object[]> read(DataFile file, List<Column> columns, int[] positions, ReadRoom room) {
        if (columns.isEmpty() || positions.length == 0) {
            return Collections.nCopies(positions.length, new Object[0]);
        }
        trace.fetchedRows(() -> "Fetched " + positions.length + " candidates from "
                + file.source().location());
        try {
            return fetches.fetch(asRead(file), columns, positions, room);
        } catch (DamagedObjectException e) {
            // A file with nanoseconds needs no repair.
            throw exactTimes ? ErrorCode.REFUSED.error(e.getMessage(), e) : e;
        }
    }

    private DataFile asRead(DataFile file) {
        return exactTimes
                ? file.withSource(
                        file.source().withBinding(file.source().binding().checkingTimes()))
                : file;
    }

    private static KeyBatch keysOf(List<Object[]> rows, List<Column> rowColumns, IndexTerms terms) {
        KeyBatchBuilder keys = terms.keysOfRows(rowColumns, new KeyBuffer());
        rows.forEach(keys::add);
        return keys.batch();
    }

    static List<Column> union(List<Column> first, List<Column> second) {
        List<Column> all = new ArrayList<>(first);
        for (Column column : second) {
            if (all.stream().noneMatch(other -> other.id() == column.id())) {
                all.add(column);
            }
        }
        return all;
    }
}
