package io.tidemark.iceberg.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.format.key.KeyEncoder;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.part.KeysRef;
import io.tidemark.format.part.PartLoader;
import io.tidemark.format.part.PartToken;
import io.tidemark.format.part.TableSpec;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.format.tail.KeySetReader;
import io.tidemark.iceberg.metadata.StoreFileIO;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.PartitionSpec;
import org.junit.jupiter.api.Test;

class KeyDeletesTest {
    private static final Schema SCHEMA =
            Schemas.create(List.of(new ColumnDefinition("id", "string", true)), List.of("id"));
    private static final TableSpec TABLE = new TableSpec("0".repeat(32), 1, SCHEMA, List.of());

    private final ObjectStore store = new MemoryStore();

    @Test
    void aDeleteFileOfMoreKeysThanAPartHoldsIsTakenWhole() {
        int count = 30_000;
        IntFunction<Object[]> key = i -> new Object[] {i + "-".repeat(10_000)};
        KeyEncoder encoder = new KeyEncoder(SCHEMA.keyColumns());
        StoreFileIO io = new StoreFileIO(store, UnaryOperator.identity());
        ClientFiles files = new ClientFiles(List.of(), List.of(deleteFile(count, key)), List.of(), List.of(), io, io);
        try (SystemScheduler scheduler = new SystemScheduler()) {
            NodeContext context = new NodeContext(
                    scheduler,
                    store,
                    new ReadCache(scheduler, 0),
                    (_, message, _) -> message,
                    new SimpleMeterRegistry(),
                    Settings.DEFAULT);
            PartLoader loader = new PartLoader(store, scheduler, context.parquet(), (_, _) -> {}, (_, _) -> {});
            int[] seen = {0};

            for (String part : new KeyDeletes(context, TABLE, files, false).before()) {
                KeysRef keys = loader.load(TABLE, PartToken.parse(part)).keys();
                assertThat(keys.count()).isLessThan(count / 4);
                new KeySetReader(store, context.scheduler(), context.cache())
                        .forEachKey(
                                keys,
                                0,
                                keys.count(),
                                (_, bytes, start, end) -> assertThat(Arrays.copyOfRange(bytes, start, end))
                                        .isEqualTo(encoder.encode(key.apply(seen[0]++))));
            }

            assertThat(seen[0]).isEqualTo(count);
        }
    }

    private DeleteFile deleteFile(int count, IntFunction<Object[]> key) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ParquetWriter writer = new ParquetWriter(SCHEMA.columns(), bytes);
        IntStream.range(0, count).mapToObj(key).forEach(writer::write);
        writer.finish("deletes.parquet");
        store.put("deletes.parquet", bytes.toByteArray());
        return FileMetadata.deleteFileBuilder(PartitionSpec.unpartitioned())
                .ofEqualityDeletes(1)
                .withPath("deletes.parquet")
                .withFileSizeInBytes(bytes.size())
                .withRecordCount(count)
                .build();
    }
}
