package io.tidemark.iceberg.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourcePart;
import io.tidemark.iceberg.metadata.StoreFileIO;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.ForwardingStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ManifestSliceTest {
    private static final String PATH = "manifest.avro";
    private static final int FILES = 6_000;

    /** Its list gives a wrong size. */
    private static final SourcePart WHOLE = new SourcePart(PATH, 7, false, FILES, 0, 1, 1000);

    private final SystemScheduler scheduler = new SystemScheduler();
    private final ObjectStore store = new MemoryStore();
    private final List<Slice> reads = new ArrayList<>();

    @AfterEach
    void stop() {
        scheduler.close();
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "300000, 0", "0, 300000"})
    void slicesHaveEachEntryOnceAndInOrderHoweverLongTheHeaderOrABlockIs(int bytesOfDoc, int bytesOfOneEntry)
            throws IOException {
        IcebergReader reader = write(bytesOfDoc, bytesOfOneEntry);
        List<SourceFile> all = reader.files(WHOLE, _ -> true);
        assertThat(all).hasSize(FILES);

        for (int pieces : new int[] {2, 3, 7, 1000}) {
            List<SourcePart> slices = reader.divide(WHOLE, pieces);

            assertThat(slices).hasSizeBetween(Math.min(pieces, 7), pieces);
            assertThat(slices.stream().mapToInt(SourcePart::files).sum()).isEqualTo(FILES);
            assertThat(filesOf(reader, slices)).isEqualTo(all);
        }
    }

    @Test
    void aSliceTakesAboutItsOwnBytesInThreeRequests() throws IOException {
        IcebergReader reader = write(0, 0);
        SourcePart slice = reader.divide(WHOLE, 5).get(2);

        assertThat(reader.files(slice, _ -> true)).hasSizeBetween(FILES / 6, FILES / 4);
        assertThat(reads).hasSizeLessThanOrEqualTo(3);
        assertThat(reads.stream().mapToLong(Slice::length).sum()).isLessThan(slice.size() / 2);
    }

    @Test
    void slicesOfTwoVersionsAreNotMixed() throws IOException {
        IcebergReader reader = write(0, 0);
        List<SourcePart> slices = reader.divide(WHOLE, 3);

        write(0, 9);

        assertThatThrownBy(() -> filesOf(reader, slices)).isInstanceOf(DamagedObjectException.class);
    }

    @Test
    void aCutManifestIsRefused() throws IOException {
        IcebergReader reader = write(0, 0);
        byte[] bytes = store.get(PATH);
        replace(Arrays.copyOf(bytes, bytes.length - 100));

        assertThatThrownBy(() -> filesOf(reader, reader.divide(WHOLE, 3))).hasMessageContaining("not a whole Avro");
    }

    @Test
    void aDamagedMarkerHidesNoEntries() throws IOException {
        IcebergReader reader = write(0, 0);
        byte[] bytes = store.get(PATH);
        int marker = bytes.length / 2;
        while (!Arrays.equals(bytes, marker, marker + 16, bytes, bytes.length - 16, bytes.length)) {
            marker++;
        }
        bytes[marker] ^= 1;
        replace(bytes);

        assertThatThrownBy(() -> filesOf(reader, reader.divide(WHOLE, 2))).hasMessageContaining("not a whole Avro");
    }

    private static List<SourceFile> filesOf(IcebergReader reader, List<SourcePart> parts) {
        return parts.stream()
                .flatMap(part -> reader.files(part, _ -> true).stream())
                .toList();
    }

    private void replace(byte[] bytes) {
        store.delete(List.of(PATH));
        store.put(PATH, bytes);
    }

    private IcebergReader write(int bytesOfDoc, int bytesOfOneEntry) throws IOException {
        Schema schema = new Schema(Types.NestedField.optional(1, "id", Types.LongType.get(), "d".repeat(bytesOfDoc)));
        TableMetadata table = TableMetadata.newTableMetadata(schema, PartitionSpec.unpartitioned(), "table", Map.of());
        InMemoryOutputFile out = new InMemoryOutputFile(PATH);
        Random random = new Random(1);
        try (ManifestWriter<DataFile> manifest = ManifestFiles.write(2, table.spec(), out, 1L)) {
            for (int i = 0; i < FILES; i++) {
                byte[] name = new byte[200 + (i == FILES / 2 ? bytesOfOneEntry : 0)];
                random.nextBytes(name);
                manifest.add(DataFiles.builder(table.spec())
                        .withPath(HexFormat.of().formatHex(name) + ".parquet")
                        .withFileSizeInBytes(9)
                        .withRecordCount(i)
                        .build());
            }
        }
        replace(out.toByteArray());
        ObjectStore counted = new ForwardingStore(store) {
            @Override
            public void read(Slice slice, String etag, byte[] target, int targetOffset) {
                reads.add(slice);
                super.read(slice, etag, target, targetOffset);
            }
        };
        Manifests manifests = new Manifests(SourceLayout.of(table), new StoreFileIO(counted, UnaryOperator.identity()));
        return new IcebergReader(manifests, counted, scheduler, new ReadCache(scheduler, 0));
    }
}
