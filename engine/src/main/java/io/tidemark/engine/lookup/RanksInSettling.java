package io.tidemark.engine.lookup;

import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.engine.liveness.TableView;
import io.tidemark.format.key.DigestRows;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.key.KeyEncoder;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.schema.Column;
import io.tidemark.format.vector.AddressRanges;
import io.tidemark.format.vector.DeleteLogShard;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Spliterators;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * A prototype of deciding {@code latest_by} in settling, to measure its cost. Commits stay blind. It makes the reads that the design
 * needs, and drops what they find, so the answers are still those of a table whose last write wins. It is off unless the system
 * property {@code tidemark.ranks-in-settling} names a column. See journal/decisions/late-rows-are-ignored-at-their-commit.md.
 */
public final class RanksInSettling {
    private static final @Nullable String COLUMN = System.getProperty("tidemark.ranks-in-settling");
    private static final int PARALLEL_FILES = 32;

    private RanksInSettling() {}

    /** The key index has no rank, so a round must fetch that of each row that it hits before it knows which of the two dies. */
    public static void fetchRanksOfHits(Readers readers, TableState state, List<DeleteLogShard> found) {
        if (COLUMN == null || found.isEmpty()) {
            return;
        }
        DigestRows hits = readers.deletes().in(found, AddressRanges.of(0, Long.MAX_VALUE));
        fetch(
                readers,
                state,
                IntStream.range(0, hits.size())
                        .filter(hit -> !hits.digest(hit).equals(KeyDigest.NONE))
                        .mapToLong(hits::key),
                List.of(state.schema().column(COLUMN)));
    }

    /** A row that is not settled may be older than its key's settled row, so a reader must look that up. */
    static Iterator<Row> checking(TableReader reader, TableView view, Iterator<Row> rows) {
        TableState state = view.state();
        long settled = state.tail().log().through();
        Index byKey = state.indexes().values().stream()
                .filter(index -> index.ready() && index.spec().encodesKeyOf(state.schema()))
                .findFirst()
                .orElse(null);
        if (COLUMN == null || byKey == null || view.instant() <= settled || settled < state.horizon()) {
            return rows;
        }
        List<Column> key = state.schema().keyColumns();
        KeyEncoder encoder = new KeyEncoder(key);
        return StreamSupport.stream(Spliterators.spliteratorUnknownSize(rows, 0), false)
                .gather(Gatherers.windowFixed(8192))
                .peek(batch -> {
                    List<KeyRange> keys = fetch(
                                    view.readers(),
                                    state,
                                    batch.stream()
                                            .mapToLong(Row::address)
                                            .filter(address -> view.hadUpserts(Address.fileId(address))
                                                    && state.file(Address.fileId(address))
                                                                    .addedAt()
                                                            > settled),
                                    Stream.concat(
                                                    key.stream(),
                                                    Stream.of(state.schema().column(COLUMN)))
                                            .toList())
                            .map(row -> encoder.encode(Arrays.copyOf(row, key.size())))
                            .sorted(Arrays::compareUnsigned)
                            .map(KeyRange::exactly)
                            .toList();
                    if (!keys.isEmpty()) {
                        try (Answer older = reader.lookup(
                                byKey.name(),
                                _ -> new Condition.Encoded(keys),
                                ReadOptions.LATEST.withAt(settled).withColumns(List.of(COLUMN)))) {
                            older.forEachRemaining(_ -> {});
                        }
                    }
                })
                .flatMap(List::stream)
                .iterator();
    }

    private static Stream<Object[]> fetch(
            Readers readers, TableState state, LongStream addresses, List<Column> columns) {
        Map<Long, List<Integer>> byFile = addresses
                .sorted()
                .distinct()
                .boxed()
                .collect(Collectors.groupingBy(
                        Address::fileId, TreeMap::new, Collectors.mapping(Address::position, Collectors.toList())));
        return readers
                .scheduler()
                .map(
                        List.copyOf(byFile.entrySet()),
                        PARALLEL_FILES,
                        rows -> state.file(rows.getKey()) instanceof DataFile file
                                ? readers.parquet()
                                        .fetch(
                                                file.source(),
                                                columns,
                                                rows.getValue().stream()
                                                        .mapToInt(Integer::intValue)
                                                        .toArray())
                                : List.<Object[]>of())
                .stream()
                .flatMap(List::stream);
    }
}
