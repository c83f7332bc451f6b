package io.tidemark.format.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.format.key.KeyEncoder;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schemas;
import io.tidemark.store.MemoryStore;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunPatchTest {
    private static final int FILES = 6;
    private static final int ROWS = 10_000;

    @AutoClose
    private final SystemScheduler scheduler = new SystemScheduler();

    private final MemoryStore store = new MemoryStore();
    private final ReadCache cache = new ReadCache(scheduler, 0);
    private final ParquetFiles parquet = new ParquetFiles(store, scheduler, cache);
    private final List<Column> columns = Schemas.create(
                    List.of(new ColumnDefinition("tag", "string", false)), List.of())
            .columns();
    private final Random random = new Random(1);

    /** A third of the rows have one key, which so spans shards. With a long prefix, recorded bounds overlap. */
    @ParameterizedTest
    @CsvSource({"HASH, 0", "SORTED, 0", "SORTED, 5000"})
    void anyShardsAreMadeAgainWithTheSameEntries(Layout layout, int prefixLength) {
        IndexSpec index = new IndexSpec(1, layout, columns);
        int rows = prefixLength == 0 ? ROWS : 100;
        List<ParquetSource> files = Stream.generate(() -> file("p".repeat(prefixLength), rows))
                .limit(FILES)
                .toList();
        Run piece = new Run(
                LongStream.range(0, FILES).toArray(),
                files.stream().mapToInt(ParquetSource::rows).toArray(),
                new RunWriter(store, scheduler, parquet).index(index, files, RunUse.PIECE, scheduler::uniqueName));
        List<Run> pieces = List.of(piece);
        List<Cut> cuts = layout == Layout.HASH ? hashCuts(rows) : sortedCuts(index, files, rows);
        Run run = Run.merged(
                pieces,
                merge(layout, MergePlan.ranges(pieces, cuts)).stream()
                        .flatMap(List::stream)
                        .toList());
        int last = run.shards().size() - 1;
        assertThat(last).isGreaterThanOrEqualTo(4);

        for (List<Integer> lost :
                List.of(List.of(0), List.of(1), List.of(2), List.of(last), List.of(1, 2), List.of(0, 3, last))) {
            List<String> damaged = lost.stream()
                    .map(shard -> run.shards().get(shard).slice().location())
                    .toList();
            RunPatch patch = new RunPatch(run, damaged);
            List<Shard> written = new ArrayList<>();
            for (int from = 0; from < FILES; from += 2) {
                written.addAll(new GapWriter(store, scheduler, index, patch.gaps(), new RowMask())
                        .write(
                                parquet,
                                files.subList(from, from + 2),
                                Arrays.copyOfRange(patch.fileStarts(), from, from + 2),
                                scheduler::uniqueName));
            }
            List<Shard> shards = patch.shards(merge(layout, patch.clips()), merge(layout, patch.fills(written)));

            assertThat(shards).noneMatch(shard -> damaged.contains(shard.slice().location()));
            assertThat(entries(layout, new Run(run.fileIds(), run.fileRows(), shards)))
                    .isEqualTo(entries(layout, run));
            if (prefixLength == 0) {
                assertThat(written.stream().mapToLong(Shard::entries).sum()).isLessThan((long) FILES * rows);
            }
        }
    }

    @Test
    void filesKeepTheirOrdinalsThoughOneBetweenThemHasExpired() {
        IndexSpec index = new IndexSpec(1, Layout.HASH, columns);
        List<ParquetSource> files = Stream.generate(() -> file("", 20)).limit(3).toList();
        Run piece = new Run(
                new long[] {0, 1, 2},
                new int[] {20, 20, 20},
                new RunWriter(store, scheduler, parquet).index(index, files, RunUse.PIECE, scheduler::uniqueName));
        List<Run> pieces = List.of(piece);
        Run run = Run.merged(
                pieces, merge(Layout.HASH, MergePlan.ranges(pieces, List.of())).get(0));
        RunPatch patch = new RunPatch(run, List.of(run.shards().get(0).slice().location()));

        List<Shard> written = new GapWriter(store, scheduler, index, patch.gaps(), new RowMask())
                .write(parquet, List.of(files.get(0), files.get(2)), new long[] {0, 40}, scheduler::uniqueName);

        List<Shard> shards = patch.shards(merge(Layout.HASH, patch.clips()), merge(Layout.HASH, patch.fills(written)));
        assertThat(entries(Layout.HASH, new Run(run.fileIds(), run.fileRows(), shards)))
                .containsExactlyElementsOf(entries(Layout.HASH, run).stream()
                        .filter(entry -> !entry.contains("=1:"))
                        .toList());
    }

    private List<Cut> hashCuts(int rows) {
        long heavy = KeyHash.of(new KeyEncoder(columns).encode(new Object[] {"5"}));
        return Stream.of(
                        HashCuts.cut(heavy / 2, 0),
                        HashCuts.cut(heavy, 2L * rows),
                        HashCuts.cut(heavy, 4L * rows + 7),
                        HashCuts.cut(heavy + 1, 0),
                        HashCuts.cut((heavy + (1L << KeyHash.BITS)) / 2, 0))
                .toList();
    }

    private List<Cut> sortedCuts(IndexSpec index, List<ParquetSource> files, int rows) {
        String any = (String)
                parquet.open(files.get(0)).fetch(columns, new int[] {0}).get(0)[0];
        String prefix = any.substring(0, any.lastIndexOf('p') + 1);
        BiFunction<String, Long, Cut> cut =
                (key, ordinal) -> new Cut(new KeyEncoder(index.columns()).encode(new Object[] {prefix + key}), ordinal);
        return List.of(
                cut.apply("3", 0L),
                cut.apply("5", 2L * rows),
                cut.apply("5", 4L * rows + 7),
                cut.apply("6", 0L),
                cut.apply("8", 0L));
    }

    private List<List<Shard>> merge(Layout layout, List<RangeMerge> ranges) {
        RunMerger merger = new RunMerger(store, Prefetch.NONE, scheduler, cache, null);
        return ranges.stream()
                .map(range -> merger.merge(layout, range, scheduler::uniqueName))
                .toList();
    }

    private List<String> entries(Layout layout, Run run) {
        List<String> found = new ArrayList<>();
        new RunReader(store, scheduler, cache)
                .scan(layout, run, (hash, file, position) -> found.add(hash + "=" + file + ":" + position));
        return found;
    }

    private ParquetSource file(String prefix, int rows) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ParquetWriter writer = new ParquetWriter(columns, bytes);
        for (int row = 0; row < rows; row++) {
            writer.write(new Object[] {prefix + (random.nextInt(3) == 0 ? 5 : random.nextInt(100_000))});
        }
        ParquetSource source = writer.finish(scheduler.uniqueName());
        store.put(source.location(), bytes.toByteArray());
        return source;
    }
}
