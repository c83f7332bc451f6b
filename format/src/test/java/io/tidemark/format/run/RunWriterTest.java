package io.tidemark.format.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.format.key.KeyBatchBuilder;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.Upload;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullAndEmptySource;
import org.junit.jupiter.params.provider.ValueSource;

class RunWriterTest {
    private static final List<Column> COLUMNS = List.of(new Column(1, "number", Type.Primitive.LONG, true));
    private static final int ROWS = 3;

    private final MemoryStore store = new MemoryStore();

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 17, 33, 256, 700})
    void filesThatAreReadAheadInBatchesKeepTheirOrder(int count) {
        try (SystemScheduler scheduler = new SystemScheduler()) {
            ReadCache cache = new ReadCache(scheduler, 1 << 20);
            List<ParquetSource> files =
                    IntStream.range(0, count).mapToObj(this::ascendingFile).toList();
            List<Shard> shards = new RunWriter(store, scheduler, new ParquetFiles(store, scheduler, cache))
                    .index(new IndexSpec(1, Layout.SORTED, COLUMNS), files, RunUse.FINAL, () -> "run");
            Run run = new Run(
                    LongStream.range(0, count).toArray(),
                    files.stream().mapToInt(ParquetSource::rows).toArray(),
                    shards);

            List<Long> found = new ArrayList<>();
            new RunReader(store, scheduler, cache)
                    .find(
                            Layout.SORTED,
                            run,
                            List.of(new KeyRange(new byte[0], null)),
                            (file, row) -> found.add(file * ROWS + row));
            assertThat(found)
                    .isEqualTo(LongStream.range(0, (long) count * ROWS).boxed().toList());
        }
    }

    /** Most batches are hashed in their page, and the one with the odd value is encoded first. */
    @ParameterizedTest
    @NullAndEmptySource
    @ValueSource(strings = {"usual", "\0 first", "\0"})
    void aFilesHashesAreThoseOfItsRowsKeys(String odd) {
        List<Column> columns = List.of(new Column(1, "id", Type.Primitive.STRING, false));
        KeyBatchBuilder keys = new KeyBatchBuilder(columns, columns);
        ParquetSource file;
        try (Upload upload = store.upload("file")) {
            ParquetWriter writer = new ParquetWriter(columns, upload);
            for (int i = 0; i < 20_000; i++) {
                Object[] row = {i == 9_000 ? odd : "id " + i};
                writer.write(row);
                keys.add(row);
            }
            file = writer.finish("file");
            upload.finish();
        }
        RunBuilder expected = new RunBuilder(Layout.HASH);
        expected.add(keys.batch());

        try (SystemScheduler scheduler = new SystemScheduler()) {
            new RunWriter(store, scheduler, new ParquetFiles(store, scheduler, new ReadCache(scheduler, 1 << 20)))
                    .index(new IndexSpec(1, Layout.HASH, columns), List.of(file), RunUse.FINAL, () -> "run");
        }

        assertThat(store.get("run")).isEqualTo(expected.finish().bytes());
    }

    private ParquetSource ascendingFile(int number) {
        try (Upload upload = store.upload("file" + number)) {
            ParquetWriter writer = new ParquetWriter(COLUMNS, upload);
            LongStream.range(0, ROWS).forEach(row -> writer.write(new Object[] {(long) number * ROWS + row}));
            ParquetSource file = writer.finish("file" + number);
            upload.finish();
            return file;
        }
    }
}
