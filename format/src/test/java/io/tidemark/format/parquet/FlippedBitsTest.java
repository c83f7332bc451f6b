package io.tidemark.format.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ReadCache;
import io.tidemark.format.parquet.footer.Chunk;
import io.tidemark.format.parquet.footer.Footer;
import io.tidemark.format.parquet.footer.StoredFile;
import io.tidemark.format.parquet.footer.Trailer;
import io.tidemark.format.schema.Column;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.ForwardingStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One bit of another writer's file flips, and its ETag stays. */
class FlippedBitsTest {
    private static final String NAME = "foreign";

    @TempDir
    Path folder;

    private final Fixture fixture = new Fixture();
    private long flipped = -1;

    private final ForwardingStore rotting = new ForwardingStore(fixture.store) {
        @Override
        public void read(Slice slice, String etag, byte[] target, int targetOffset) {
            super.read(slice, etag, target, targetOffset);
            long at = Math.floorDiv(flipped, 8) - slice.offset();
            if (at >= 0 && at < slice.length()) {
                target[targetOffset + (int) at] ^= (byte) (1 << flipped % 8);
            }
        }
    };

    @Test
    void anOffsetIndexNeverGivesAnotherRowsValues() throws IOException {
        ParquetSource source = imported(4_096, true);
        Trailer trailer = Trailer.find(new StoredFile(fixture.store, NAME, null), source.size());
        List<Chunk> chunks =
                Footer.of(trailer, trailer.decode()).groups().get(0).chunks();
        List<Column> columns = fixture.schemaOf(NAME).columns();

        for (int row : new int[] {3, 600, 1_100, 2_600, 3_100, 4_095}) {
            assertRightOrDamaged(
                    chunks.stream()
                            .flatMapToLong(chunk -> LongStream.range(
                                    8 * chunk.indexStart(), 8 * (chunk.indexStart() + chunk.indexLength()))),
                    files -> files.fetch(source, columns, new int[] {row}));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1_000, 12_000, 30_000})
    void aDigestStandsInForPageChecksums(int rows) throws IOException {
        ParquetSource source = imported(rows, false);
        List<Column> columns = fixture.schemaOf(NAME).columns();
        int[] positions = IntStream.range(0, rows).toArray();

        for (Function<ParquetFiles, Object> read : List.<Function<ParquetFiles, Object>>of(
                files -> files.fetch(source, columns, positions),
                files -> Fixture.scan(files.open(source), columns),
                files -> Fixture.keys(files.open(source), columns.subList(0, 1)))) {
            assertRightOrDamaged(new Random(rows).longs(20, 0, 8 * source.size()), read);
        }
    }

    /** Both for a reader that has read the file before, and for one that has not. */
    private void assertRightOrDamaged(LongStream bits, Function<ParquetFiles, Object> read) {
        flipped = -1;
        ParquetFiles warm = reader();
        Object right = Fixture.comparable(read.apply(warm));
        int noticed = 0;
        for (long bit : bits.toArray()) {
            flipped = bit;
            for (ParquetFiles files : List.of(warm, reader())) {
                try {
                    assertThat(Fixture.comparable(read.apply(files)).equals(right))
                            .as("the answer is right with bit %d flipped", bit)
                            .isTrue();
                } catch (DamagedObjectException e) {
                    assertThat(e.location()).isEqualTo(NAME);
                    noticed++;
                }
            }
        }
        assertThat(noticed).isPositive();
    }

    private ParquetFiles reader() {
        return new ParquetFiles(rotting, Fixture.SCHEDULER, new ReadCache(Fixture.SCHEDULER, 16 << 20));
    }

    private ParquetSource imported(int rows, boolean checksums) throws IOException {
        fixture.writeForeign(
                folder.resolve(NAME),
                "required int64 id; optional binary name (STRING); repeated int64 tags;",
                options -> options.withDictionaryEncoding(false)
                        .withPageWriteChecksumEnabled(checksums)
                        .withPageRowCountLimit(512)
                        .withMinRowCountForPageSizeCheck(1),
                rows,
                (group, row) -> group.append("id", (long) row)
                        .append("name", "person " + row)
                        .append("tags", 7L * row));
        return fixture.files.inspect(NAME, fixture.schemaOf(NAME));
    }
}
