package io.tidemark.engine.follow;

import io.tidemark.engine.Storage;
import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.liveness.FileCheck;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.engine.settling.ShuffledRows;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourceReader;
import io.tidemark.engine.task.WritingTask;
import io.tidemark.format.key.HashFilter;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.TrueBounds;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.vector.DeletionVector;
import io.tidemark.store.Slice;
import io.tidemark.timeline.state.DataFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the dead rows of some files twice: by the source's delete files alone, and by the table's vectors and delete log.
 *
 * @param positions the entries' position deletes, by number
 * @param equalities those that are left out of the join
 * @param firstNumber that of the first pair, in the join's addresses
 */
public record CompareFiles(
        String layout,
        Schema schema,
        List<Pair> pairs,
        Map<Integer, SourceFile> positions,
        List<SourceFile> equalities,
        KeyJoin.@Nullable Sieve sieve,
        long firstNumber,
        @Nullable KnownDeletes logged,
        long instant)
        implements SourceTask<CompareFiles.Compared>, WritingTask<CompareFiles.Compared> {
    /** Sifting computes more than it waits, and each file holds megabytes meanwhile. */
    private static final int PARALLEL_SIFTS = 8;

    /**
     * @param entry null if the source's file is not to be opened
     * @param scopes see {@link KeyJoin#scopesOf}
     */
    @SuppressWarnings("ArrayRecordComponent")
    public record Pair(
            TakeCensus.@Nullable Entry entry,
            long[] scopes,
            @Nullable DataFile held) {}

    /**
     * @param rows by the source's footer, if that was read
     * @param replaced that footer is not the one that the table knows
     * @param inSource without those that the join is yet to find
     */
    public record Counts(@Nullable Long rows, boolean replaced, DeadRows inSource, DeadRows inTable) {
        static final Counts NONE = new Counts(null, false, DeadRows.NONE, DeadRows.NONE);
    }

    /** @param sifted the rows for the join */
    public record Compared(List<Counts> byPair, ShuffledRows sifted) {}

    /** The source's side of a pair, with the rows that are dead without the join. */
    private record Opened(int place, Target target, RoaringBitmap dead) {}

    @Override
    public Stream<SourceFile> deleteFiles() {
        return Stream.concat(positions.values().stream(), equalities.stream());
    }

    @Override
    public Compared run(Storage node, SourceReader source) {
        List<Opened> opened = open(node, source);
        List<DataFile> held =
                pairs.stream().flatMap(pair -> Stream.ofNullable(pair.held)).toList();
        List<ShuffledRows> sifted = new ArrayList<>();
        Iterator<DeletionVector> vectors = KnownDeletes.vectors(
                        logged, Readers.of(node).afresh(), held, checks -> {
                            if (sifted.isEmpty()) {
                                sifted.add(sift(node, source, opened, checks));
                            }
                        })
                .iterator();
        List<Counts> counts = new ArrayList<>();
        for (Pair pair : pairs) {
            counts.add(
                    pair.held == null
                            ? Counts.NONE
                            : new Counts(
                                    null,
                                    false,
                                    DeadRows.NONE,
                                    DeadRows.of(vectors.next().deadAt(instant))));
        }
        for (Opened file : opened) {
            ParquetSource footer = file.target.file().source();
            counts.set(
                    file.place,
                    new Counts(
                            (long) footer.rows(),
                            pairs.get(file.place).held instanceof DataFile known && !isSameFile(known.source(), footer),
                            DeadRows.of(file.dead),
                            counts.get(file.place).inTable));
        }
        return new Compared(counts, sifted.getFirst());
    }

    @Override
    public Stream<Slice> outputsIn(Compared compared) {
        return compared.sifted.slices();
    }

    @Override
    public Class<Compared> resultType() {
        return Compared.class;
    }

    private List<Opened> open(Storage node, SourceReader source) {
        List<Integer> places = IntStream.range(0, pairs.size())
                .filter(place -> pairs.get(place).entry != null)
                .boxed()
                .toList();
        List<RoaringBitmap> numbers = pairs.stream()
                .map(pair -> pair.entry == null ? new RoaringBitmap() : pair.entry.numbers())
                .toList();
        List<Target> targets = node.scheduler().map(places, SourceTask.parallelReads(node, 0), place -> {
            SourceFile file = Objects.requireNonNull(pairs.get(place).entry).file();
            return new Target(
                    new DataFile(place, source.inspect(file, schema), 0, 0, DataFile.NOT_REMOVED, 0, null),
                    file.provenance(),
                    0,
                    1,
                    null);
        });
        Map<SourceFile, Integer> numberOf = new HashMap<>();
        positions.forEach((number, file) -> numberOf.put(file, number));
        List<DeletedRows> dead = new DeleteMatcher(
                        node,
                        source,
                        targets,
                        (deletion, target) -> numberOf.get(deletion.file()) instanceof Integer number
                                ? numbers.get((int) target.file().id()).contains(number)
                                : KeyJoin.reaches(deletion.file(), target.provenance()))
                .match(deleteFiles()
                        .map(file -> new Deletion(file, 0, Deletion.Role.ADDED))
                        .toList());
        return IntStream.range(0, places.size())
                .mapToObj(i -> new Opened(
                        places.get(i), targets.get(i), dead.get(i).asVector(1).deadAt(1)))
                .toList();
    }

    private ShuffledRows sift(Storage node, SourceReader source, List<Opened> opened, List<FileCheck> checks) {
        List<Opened> reached = opened.stream()
                .filter(file -> pairs.get(file.place).scopes.length > 0)
                .toList();
        if (!(sieve instanceof KeyJoin.Sieve join) || reached.isEmpty()) {
            return new ShuffledRows(List.of());
        }
        List<Column> columns = source.columns(join.columns());
        Map<Long, FileCheck> byId =
                checks.stream().collect(Collectors.toMap(check -> check.file().id(), check -> check));
        ScopedKeys keys = new ScopedKeys(node, join.ranges(), join.output(), _ -> {});
        return join.withFilter(node, filter -> {
            node.scheduler().map(reached, PARALLEL_SIFTS, file -> {
                FileCheck check =
                        pairs.get(file.place).held instanceof DataFile known && hasSameKeys(known, file, columns)
                                ? byId.get(known.id())
                                : null;
                sift(node, file, columns, filter, keys, check);
                return file;
            });
            return keys.finish();
        });
    }

    /** @param check the table's doubts, which the same read decides */
    private void sift(
            Storage node,
            Opened file,
            List<Column> columns,
            HashFilter filter,
            ScopedKeys keys,
            @Nullable FileCheck check) {
        BitSet doubted = new BitSet();
        if (check != null) {
            Arrays.stream(check.inDoubt()).forEach(doubted::set);
        }
        int[] rowsBefore = {0};
        Readers.of(node).parquet().open(file.target.file().source()).readKeys(columns, batch -> {
            int first = rowsBefore[0];
            int[] ends = batch.offsets();
            for (int key : KeyHash.passing(batch, filter::mayContain)) {
                int position = first + batch.rowOf(key);
                if (!file.dead.contains(position)) {
                    keys.add(
                            KeyHash.of(batch.bytes(), ends[key], ends[key + 1]),
                            KeyDigest.of(batch.bytes(), ends[key], ends[key + 1]),
                            pairs.get(file.place).scopes,
                            file.target.provenance().sequence(),
                            Address.of(firstNumber + file.place, position));
                }
            }
            if (check != null && !doubted.get(first, first + batch.rows() + 1).isEmpty()) {
                batch.forEach(first, (position, bytes, start, end) -> {
                    if (doubted.get(position)) {
                        check.decide(position, KeyDigest.of(bytes, start, end));
                    }
                });
            }
            rowsBefore[0] += batch.rows();
        });
    }

    private boolean hasSameKeys(DataFile known, Opened file, List<Column> columns) {
        ParquetSource found = file.target.file().source();
        return logged != null
                && idsAndTypes(logged.key()).equals(idsAndTypes(columns))
                && isSameFile(known.source(), found)
                && TrueBounds.unmarked(known.source().binding()).equals(TrueBounds.unmarked(found.binding()));
    }

    private static List<?> idsAndTypes(List<Column> columns) {
        return columns.stream()
                .map(column -> Map.entry(column.id(), column.type()))
                .toList();
    }

    private static boolean isSameFile(ParquetSource known, ParquetSource found) {
        return found.rows() == known.rows()
                && found.size() == known.size()
                && found.footerChecksum() == known.footerChecksum();
    }
}
