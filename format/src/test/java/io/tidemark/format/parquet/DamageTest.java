package io.tidemark.format.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class DamageTest {
    private static final int FUZZ_ROUNDS = Integer.getInteger("fuzz.rounds", 60);

    private final Fixture fixture = new Fixture();
    private final List<Column> columns = Fixture.schema("id long required", "status string", "tags list<int>")
            .columns();

    @Test
    void noFlippedBitOfOurOwnFilesChangesAnAnswer() {
        Random random = new Random(1);
        List<Object[]> rows = IntStream.range(0, 8_300)
                .mapToObj(i -> new Object[] {random.nextLong(), i % 9 == 0 ? null : "s" + i % 5, List.of(i % 3)})
                .toList();
        ParquetSource source = fixture.write("own", columns, rows);
        byte[] bytes = fixture.store.get("own");
        int[] positions = {0, 4_095, 4_096, 5_000, 8_299};
        List<Function<ParquetReader, Object>> reads = List.of(
                reader -> Fixture.comparable(reader.fetch(columns, positions)),
                reader -> Fixture.comparable(reader.fetch(columns, new int[] {5_000})),
                reader -> {
                    CRC32C digest = new CRC32C();
                    reader.readKeys(
                            columns.subList(0, 2),
                            batch -> digest.update(batch.bytes(), 0, batch.offsets()[batch.count()]));
                    return digest.getValue();
                });
        List<Object> right = reads.stream()
                .map(read -> read.apply(fixture.files.open(source)))
                .toList();

        int noticed = 0;
        // Every bit of the first header and of all that follows the ids, which are random and so fill the file's start.
        int idBytes = rows.size() * Long.BYTES;
        for (int bit = 0; bit < bytes.length * 8; bit += bit < 400 || bit > idBytes * 8 ? 1 : 1_009) {
            byte[] damaged = bytes.clone();
            damaged[bit / 8] ^= (byte) (1 << bit % 8);
            fixture.store.put("own", damaged);
            for (int i = 0; i < reads.size(); i++) {
                try {
                    assertThat(reads.get(i).apply(fixture.withEmptyCache().open(source)))
                            .as("bit %d", bit)
                            .isEqualTo(right.get(i));
                } catch (DamagedObjectException e) {
                    assertThat(e.location()).isEqualTo("own");
                    noticed++;
                }
            }
        }
        assertThat(noticed).isGreaterThan(source.footerLength() * 8 * reads.size());
    }

    @Test
    void anotherValidFileInItsPlaceIsNoticedEvenWithTheFooterCached() {
        List<Column> doubles = Fixture.schema("x double").columns();
        ParquetSource first = fixture.write("own", doubles, List.<Object[]>of(new Object[] {1.0}));
        ParquetReader reader = fixture.files.open(first);
        ParquetSource second = fixture.write("own", doubles, List.<Object[]>of(new Object[] {2.0}));
        assertThat(second.footerChecksum()).isNotEqualTo(first.footerChecksum());

        assertDamaged(() -> Fixture.scan(reader, doubles), "own");
        assertDamaged(() -> fixture.withEmptyCache().open(first), "own");
    }

    @Test
    void truncatedAndMissingFilesAreNoticed() {
        ParquetSource source = fixture.write("own", columns, List.<Object[]>of(new Object[] {1L, "a", List.of()}));
        byte[] bytes = fixture.store.get("own");
        for (int length = 0; length < bytes.length; length++) {
            fixture.store.put("own", Arrays.copyOf(bytes, length));
            assertDamaged(() -> fixture.withEmptyCache().open(source), "own");
        }
        fixture.store.delete(List.of("own"));
        assertThatThrownBy(() -> fixture.files.open(source)).isInstanceOf(MissingObjectException.class);
    }

    @Test
    void aChangedImportIsNoticedByItsEtag(@TempDir Path folder) throws IOException {
        String name = ForeignFilesTest.write(fixture, folder, 0, 10);
        Schema schema = fixture.schemaOf(name);
        ParquetReader reader = fixture.files.open(fixture.files.inspect(name, schema));
        byte[] bytes = fixture.store.get(name).clone();
        bytes[40] ^= 1;
        fixture.store.put(name, bytes);

        assertDamaged(() -> Fixture.scan(reader, schema.columns()), name);
        assertDamaged(() -> reader.fetch(schema.columns(), new int[] {3}), name);
        assertDamaged(() -> Fixture.keys(reader, schema.columns().subList(0, 1)), name);
    }

    @Test
    void fuzzedFilesOfEachCodecAndEncodingFailCleanly(@TempDir Path folder) throws IOException {
        for (int seed = 0; seed < 48; seed++) {
            fuzz(fixture.store.get(ForeignFilesTest.write(fixture, folder, seed, 150)), new Random(seed));
        }
    }

    @Test
    void fuzzedSharedFilesFailCleanly() throws IOException {
        for (Path file : SharedFilesTest.sharedFiles()) {
            fuzz(Files.readAllBytes(file), new Random(1));
        }
    }

    /** With no checksum a changed value cannot be noticed, but nothing may crash, hang or lose rows. */
    private void fuzz(byte[] original, Random random) {
        for (int round = 0; round < FUZZ_ROUNDS; round++) {
            byte[] bytes = original.clone();
            for (int changes = 1 + random.nextInt(3); changes > 0; changes--) {
                int at = random.nextInt(bytes.length);
                Arrays.fill(bytes, at, Math.min(bytes.length, at + (random.nextInt(4) == 0 ? 4 : 1)), (byte)
                        random.nextInt(256));
            }
            fixture.store.put("fuzzed", bytes);
            try {
                readAll(fixture.withEmptyCache(), fixture.schemaOf("fuzzed"));
            } catch (TidemarkException e) {
                assertThat(e.code()).isIn(ErrorCode.INVALID, ErrorCode.DAMAGED);
                assertThat(e.getMessage()).containsAnyOf("fuzzed", "Invalid type", "Invalid column");
            }
        }
    }

    private static void readAll(ParquetFiles files, Schema schema) {
        ParquetSource source = files.inspect("fuzzed", schema);
        ParquetReader reader = files.open(source);
        for (Column column :
                schema.columns().subList(0, Math.min(15, schema.columns().size()))) {
            List<Runnable> reads = List.of(
                    () -> assertThat(Fixture.scan(reader, List.of(column))).hasSize(source.rows()),
                    () -> reader.fetch(
                            List.of(column),
                            IntStream.range(0, source.rows())
                                    .filter(i -> i % 97 == 0)
                                    .toArray()),
                    () -> reader.readKeys(List.of(column), batch -> {}));
            for (Runnable read : reads.subList(0, column.type().nested() ? 2 : 3)) {
                try {
                    read.run();
                } catch (DamagedObjectException e) {
                    assertThat(e.location()).isEqualTo("fuzzed");
                }
            }
        }
    }

    private static void assertDamaged(Runnable read, String location) {
        assertThatThrownBy(read::run).isInstanceOf(DamagedObjectException.class).hasMessageContaining(location);
    }
}
