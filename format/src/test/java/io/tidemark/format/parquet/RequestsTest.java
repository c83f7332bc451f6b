package io.tidemark.format.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Heap;
import io.tidemark.core.ReadCache;
import io.tidemark.core.ReadRoom;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.Layout;
import io.tidemark.format.run.RunUse;
import io.tidemark.format.run.RunWriter;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.store.wrapper.RequestKind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** On object storage, requests and bytes are the cost. */
class RequestsTest {
    private final Fixture fixture = new Fixture();
    private final List<Slice> reads = Collections.synchronizedList(new ArrayList<>());
    private final ObjectStore recording = new ForwardingStore(fixture.store) {
        @Override
        public void read(Slice slice, String etag, byte[] target, int targetOffset) {
            reads.add(slice);
            super.read(slice, etag, target, targetOffset);
        }
    };
    private final List<Column> columns =
            Fixture.schema("id long", "status string", "payload binary").columns();
    private final ParquetReader reader = open();

    /** Hundreds of lookups can be waiting for a slow store. */
    @Test
    void thePagesOfOneRowCountWhileTheyAreOnTheirWay() {
        Fixture big = new Fixture();
        List<Column> columns = Fixture.schema("photo binary").columns();
        byte[] photo = new byte[2 << 20];
        new Random(1).nextBytes(photo);
        ParquetSource source = big.write("photos.parquet", columns, List.<Object[]>of(new Object[] {photo}));
        ReadRoom room = ReadRoom.holding(new Heap(1L << 30), 0);
        List<Long> countedDuringReads = new ArrayList<>();
        ObjectStore watched = new ForwardingStore(big.store) {
            @Override
            protected <T> T around(RequestKind kind, long bytes, Supplier<T> request) {
                if (bytes > photo.length / 2) {
                    countedDuringReads.add(room.bytesWithParts() - bytes);
                }
                return request.get();
            }
        };
        new ParquetFiles(watched, Fixture.SCHEDULER, new ReadCache(Fixture.SCHEDULER, 0))
                .open(source)
                .fetch(columns, new int[] {0}, room);
        assertThat(countedDuringReads).isNotEmpty().allMatch(surplus -> surplus >= 0);
    }

    @Test
    void aKeyScanReadsItsColumnOnceAndNothingElse() {
        assertThat(Fixture.keys(reader, columns.subList(0, 1))).hasSize(20_000);

        assertThat(reads)
                .singleElement()
                .satisfies(read -> assertThat(read.length()).isLessThan(20_000 * 9));
    }

    @Test
    void aWarmFetchReadsOnePageOfEachColumn() {
        reader.fetch(columns, new int[] {1});
        reads.clear();

        assertThat(reader.fetch(columns.subList(1, 3), new int[] {15_000})).hasSize(1);

        assertThat(reads)
                .hasSize(2)
                .allSatisfy(read -> assertThat(read.length()).isLessThan(9_000));
    }

    /** Iceberg's own writer leaves the checksums out, and such a file is read in whole blocks. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void twoIndexesShareOneReadOfAFile(boolean pageChecksums, @TempDir Path folder) throws IOException {
        fixture.writeForeign(
                folder.resolve("foreign"),
                "required binary name (STRING); required int64 id; required int64 other;",
                options -> options.withDictionaryEncoding(false).withPageWriteChecksumEnabled(pageChecksums),
                3_000,
                (group, row) -> group.append("name", "person " + row)
                        .append("id", (long) row)
                        .append("other", 7L * row));
        Schema schema = fixture.schemaOf("foreign");
        ParquetSource source = fixture.files.inspect("foreign", schema);
        ParquetFiles files = new ParquetFiles(recording, Fixture.SCHEDULER, new ReadCache(Fixture.SCHEDULER, 1 << 20));
        files.open(source);
        reads.clear();
        List<IndexSpec> indexes = List.of(
                new IndexSpec(1, Layout.SORTED, schema.columns().subList(0, 1)),
                new IndexSpec(2, Layout.SORTED, schema.columns().subList(1, 2)));

        try (RunWriter.Pass pass =
                new RunWriter(recording, Fixture.SCHEDULER, files).pass(List.of(source), FooterPacks.NONE, indexes)) {
            for (IndexSpec index : pass.order()) {
                assertThat(pass.index(index, RunUse.FINAL, () -> "run" + index.id())
                                .join())
                        .singleElement()
                        .returns(3_000L, shard -> (long) shard.entries());
            }
        }

        assertThat(reads).hasSize(1);
    }

    private ParquetReader open() {
        Random random = new Random(1);
        List<Object[]> rows = new ArrayList<>();
        for (int i = 0; i < 20_000; i++) {
            byte[] payload = new byte[200];
            random.nextBytes(payload);
            rows.add(new Object[] {random.nextLong(), "status " + random.nextInt(5), payload});
        }
        ParquetReader opened = new ParquetFiles(recording, Fixture.SCHEDULER, new ReadCache(Fixture.SCHEDULER, 1 << 20))
                .open(fixture.write("file", columns, rows));
        reads.clear();
        return opened;
    }
}
