package io.tidemark.format.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.flatbuffers.FlatBufferBuilder;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Heap;
import io.tidemark.core.ReadRoom;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.fuzz.Damage;
import io.tidemark.format.fuzz.Fuzz;
import io.tidemark.format.key.KeyBatchBuilder;
import io.tidemark.format.key.KeyBuffer;
import io.tidemark.format.parquet.footer.StoredFile;
import io.tidemark.format.parquet.footer.Trailer;
import io.tidemark.format.parquet.page.LooseFile;
import io.tidemark.format.parquet.page.LooseFile.LoosePage;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.FieldPaths;
import io.tidemark.format.schema.Schema;
import io.tidemark.store.Capabilities;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.wrapper.CountingStore;
import io.tidemark.store.wrapper.ForwardingStore;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.IndexPageHeader;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.api.Binary;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import shaded.parquet.org.apache.thrift.TBase;
import shaded.parquet.org.apache.thrift.TUnion;

/** Damaged and unusual Parquet files, through every way of reading one. See {@link Fuzz}. */
@Tag("slow")
class ParquetFuzzTest {
    private static final String FILE = "fuzzed";
    private static final String MAP = "map";
    private static final int MOST_COLUMNS = 16;
    private static final int MOST_ROWS = 10_000;
    private static final int MOST_SHARED_BYTES = 16 << 10;
    private static final List<CompressionCodec> CODECS = List.of(
            CompressionCodec.UNCOMPRESSED,
            CompressionCodec.SNAPPY,
            CompressionCodec.ZSTD,
            CompressionCodec.GZIP,
            CompressionCodec.LZ4,
            CompressionCodec.LZ4_RAW);

    /** A file that is only offered is the caller's mistake. */
    private static final Predicate<TidemarkException> REFUSAL =
            error -> error.code() == ErrorCode.INVALID && error.getMessage().contains(FILE);

    /** @param rows as the sound file gives them, which other tests hold against parquet-java */
    private record Seed(byte[] bytes, Schema schema, ParquetSource source, List<Object[]> rows) {
        static Seed of(byte[] bytes) {
            Fixture fixture = new Fixture();
            fixture.store.put(FILE, bytes);
            Schema schema = fixture.schemaOf(FILE);
            ParquetSource source = unguarded(fixture.files.inspect(FILE, schema));
            return new Seed(bytes, schema, source, Fixture.scan(fixture.files.open(source), schema.columns()));
        }
    }

    private static final List<Seed> SMALL = new ArrayList<>();
    private static final List<Seed> LONG_PAGES = new ArrayList<>();
    private static Seed own;

    private final MemoryStore store = new MemoryStore();

    @BeforeAll
    static void writeSeeds(@TempDir Path folder) throws IOException {
        Fixture fixture = new Fixture();
        for (int seed = 0; seed < 48; seed += 5) {
            SMALL.add(Seed.of(fixture.store.get(ForeignFilesTest.write(fixture, folder, seed, 150))));
        }
        for (int variant = 0; variant < 6; variant++) {
            LONG_PAGES.add(Seed.of(flat(fixture, folder, variant, 1_500, 1_000)));
            SMALL.add(Seed.of(flat(fixture, folder, variant, 60, 16)));
        }
        fixture.write("own", SMALL.get(0).schema.columns(), SMALL.get(0).rows);
        own = Seed.of(fixture.store.get("own"));
        SMALL.add(own);
    }

    @Test
    void aDamagedFileIsRefusedOrReadsAlikeInEveryWay() throws InterruptedException {
        Fuzz.run("Parquet", 250, (fuzz, random) -> takeInDamaged(fuzz, Fuzz.any(SMALL, random), random));
    }

    @Test
    void soIsOneWithLongPages() throws InterruptedException {
        Fuzz.run("long pages", 25, (fuzz, random) -> takeInDamaged(fuzz, Fuzz.any(LONG_PAGES, random), random));
    }

    @Test
    void soIsOneOfManyOtherWriters() throws IOException, InterruptedException {
        List<Seed> seeds = new ArrayList<>();
        for (Path file : SharedFilesTest.sharedFiles()) {
            if (Files.size(file) <= MOST_SHARED_BYTES) {
                seeds.add(Seed.of(Files.readAllBytes(file)));
            }
        }
        Fuzz.run("other writers' files", 200, (fuzz, random) -> takeInDamaged(fuzz, Fuzz.any(seeds, random), random));
    }

    @Test
    void ourOwnFileNeverGivesAnotherValue() throws InterruptedException {
        Fuzz.run("our own Parquet", 60, (fuzz, random) -> {
            store.put(FILE, Damage.of(own.bytes, random));
            readInEveryWay(fuzz, own.source, own.schema, own.rows, random);
        });
    }

    @Test
    void aFileWithPageChecksumsNeverGivesAnotherValue() throws InterruptedException {
        Fuzz.run("Parquet with checksums", 100, (fuzz, random) -> {
            Seed seed = Fuzz.any(SMALL, random);
            byte[] sound = new LooseFile(seed.bytes).write(codecFor(seed, random), true, random.nextBoolean(), random);
            store.put(FILE, sound);
            ParquetSource source = unguarded(cold().inspect(FILE, seed.schema));
            store.put(FILE, Damage.within(sound, 0, sound.length - source.footerLength(), random));
            readInEveryWay(fuzz, source, seed.schema, seed.rows, random);
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"SNAPPY", "ZSTD", "GZIP", "LZ4_RAW"})
    void aPageIsNotBelievedAboutAHugeSize(CompressionCodec codec) throws InterruptedException {
        Fuzz.run("sizes of pages", 2, (fuzz, random) -> {
            Seed seed = LONG_PAGES.get(0);
            LooseFile file = new LooseFile(seed.bytes);
            file.chunks.get(0).get(0).headerChange =
                    header -> header.uncompressed_page_size |= 1 << random.nextInt(27, 30);
            store.put(FILE, file.write(codec, true, false, random));
            ParquetSource source = unguarded(cold().inspectFooter(FILE, seed.schema, fields -> Binding.BY_NAME));

            assertThat(readInEveryWay(fuzz, source, seed.schema, seed.rows, random))
                    .isFalse();
        });
    }

    @Test
    void aTinyChunkWhosePageLosesARowGivesNoOtherRowsValue() throws IOException {
        Seed seed = SMALL.get(10);
        LooseFile file = new LooseFile(seed.bytes);
        file.chunks.get(1).get(0).header.getData_page_header().num_values--;
        store.put(FILE, file.write(CompressionCodec.SNAPPY, true, false, new Random(0)));
        ParquetSource source = unguarded(cold().inspectFooter(FILE, seed.schema, fields -> Binding.BY_NAME));

        assertThatThrownBy(() -> cold().fetch(source, seed.schema.columns(), new int[] {20}))
                .isInstanceOf(DamagedObjectException.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aReadThatStopsEarlyNoticesAPageThatLostARow(boolean indexed) throws IOException {
        Seed seed = SMALL.get(10);
        List<Column> column = seed.schema.columns().subList(1, 2);
        LooseFile file = new LooseFile(seed.bytes);
        file.chunks.get(1).get(0).headerChange = header -> header.getData_page_header().num_values--;
        store.put(FILE, file.write(CompressionCodec.SNAPPY, true, indexed, new Random(0)));
        ParquetReader reader =
                cold().open(unguarded(cold().inspectFooter(FILE, seed.schema, fields -> Binding.BY_NAME)));

        assertThatThrownBy(() ->
                        Stream.generate(reader.rows(column)::next).limit(20).forEach(row -> {}))
                .isInstanceOf(DamagedObjectException.class);
        assertThatThrownBy(() -> reader.keys(column).run(20, 30, keys -> {}))
                .isInstanceOf(DamagedObjectException.class);
    }

    @Test
    void aPageThatClaimsTheRowsOfTheLastOneShiftsNoRow() throws IOException {
        Seed seed = LONG_PAGES.get(0);
        List<Column> column = seed.schema.columns().subList(1, 2);
        LooseFile file = new LooseFile(seed.bytes);
        List<LoosePage> pages = file.chunks.get(1);
        // Three pages of 500 rows, of which the first two seem to make the whole.
        LoosePage first = pages.get(0);
        first.body = Arrays.copyOf(first.body, 500 * Long.BYTES);
        pages.add(pages.get(1));
        store.put(FILE, file.write(CompressionCodec.UNCOMPRESSED, true, false, new Random(0)));
        ParquetSource source = unguarded(cold().inspectFooter(FILE, seed.schema, fields -> Binding.BY_NAME));

        assertThatThrownBy(() -> cold().fetch(source, column, new int[] {1_200}))
                .isInstanceOf(DamagedObjectException.class);
        assertThatThrownBy(() -> cold().open(source).keys(column).run(1_200, 1_210, keys -> {}))
                .isInstanceOf(DamagedObjectException.class);
    }

    @Test
    void countingTheRowsOfPagesReadsNothingThatAScanHasLoaded() throws IOException {
        Seed seed = SMALL.get(10);
        List<Long> requests = new ArrayList<>();
        for (boolean checksums : List.of(false, true)) {
            store.put(FILE, new LooseFile(seed.bytes).write(CompressionCodec.SNAPPY, checksums, false, new Random(0)));
            ParquetSource source = unguarded(cold().inspectFooter(FILE, seed.schema, fields -> Binding.BY_NAME));
            CountingStore counted = new CountingStore(store);
            ParquetReader reader = new ParquetFiles(counted, Fuzz.INLINE, Fuzz.emptyCache()).open(source);

            Fixture.assertRows(Fixture.scan(reader, seed.schema.columns()), seed.rows);
            requests.add(counted.counts().values().stream()
                    .mapToLong(CountingStore.Count::requests)
                    .sum());
        }
        assertThat(requests.get(1)).isEqualTo(requests.get(0));
    }

    @Test
    void aDataPageWhoseTypeIsDamagedIsNotPassedOver() throws IOException {
        Seed seed = SMALL.get(10);
        LooseFile file = new LooseFile(seed.bytes);
        file.chunks.get(1).get(0).headerChange = header -> header.setType(PageType.INDEX_PAGE);
        store.put(FILE, file.write(CompressionCodec.SNAPPY, true, false, new Random(0)));
        ParquetReader reader =
                cold().open(unguarded(cold().inspectFooter(FILE, seed.schema, fields -> Binding.BY_NAME)));

        assertThatThrownBy(
                        () -> reader.keys(seed.schema.columns().subList(1, 2)).run(0, 9, keys -> {}))
                .isInstanceOf(DamagedObjectException.class);
    }

    @Test
    void aWrongOffsetIndexStopsNoScan() throws IOException {
        Seed seed = SMALL.get(10);
        LooseFile file = new LooseFile(seed.bytes);
        file.indexChange = index -> index.getPage_locations().get(1).first_row_index++;
        store.put(FILE, file.write(CompressionCodec.SNAPPY, true, true, new Random(0)));
        ParquetReader reader =
                cold().open(unguarded(cold().inspectFooter(FILE, seed.schema, fields -> Binding.BY_NAME)));

        Fixture.assertRows(Fixture.scan(reader, seed.schema.columns()), seed.rows);
    }

    @Test
    void aScanRefusesLevelsThatAFetchWouldDivideIntoOtherRows(@TempDir Path folder) throws IOException {
        Fixture fixture = new Fixture();
        fixture.writeForeign(
                folder.resolve(FILE),
                "repeated int32 list;",
                options -> options.withDictionaryEncoding(false),
                2,
                (group, row) -> group.add("list", row));
        Seed seed = Seed.of(fixture.store.get(FILE));
        LooseFile file = new LooseFile(seed.bytes);
        LoosePage page = file.chunks.get(0).get(0);
        // The second entry goes on with the first, which is an empty list.
        page.body = HexFormat.of().parseHex("020000000302" + "020000000302" + "07000000");
        store.put(FILE, file.write(CompressionCodec.UNCOMPRESSED, false, false, new Random(0)));
        ParquetSource source = unguarded(cold().inspectFooter(FILE, seed.schema, fields -> Binding.BY_NAME));

        assertThatThrownBy(() -> Fixture.scan(cold().open(source), seed.schema.columns()))
                .isInstanceOf(DamagedObjectException.class);
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void anArrowNoteWhoseFieldsShareTheirChildrenIsPassedOver() throws IOException {
        FlatBufferBuilder note = new FlatBufferBuilder();
        int children = note.createVectorOfTables(new int[0]);
        for (int depth = 0; depth < 60; depth++) {
            int field = org.apache.arrow.flatbuf.Field.createField(
                    note, note.createString("f"), true, (byte) 0, 0, 0, children, 0);
            children = note.createVectorOfTables(new int[] {field, field});
        }
        int schema = org.apache.arrow.flatbuf.Schema.createSchema(note, (short) 0, children, 0, 0);
        note.finishSizePrefixed(Message.createMessage(note, (short) 0, MessageHeader.Schema, schema, 0, 0));
        LooseFile file = new LooseFile(own.bytes);
        file.footerChange = footer -> footer.addToKey_value_metadata(
                new KeyValue("ARROW:schema").setValue(Base64.getEncoder().encodeToString(note.sizedByteArray())));
        store.put(FILE, file.write(CompressionCodec.ZSTD, true, true, new Random(0)));

        assertThat(cold().outlineOf(FILE).durationUnits()).isEmpty();
    }

    @Test
    void unusualButValidFilesGiveTheirValues() throws InterruptedException {
        Fuzz.run("valid Parquet", 60, (fuzz, random) -> {
            Seed seed = Fuzz.any(random.nextInt(4) > 0 ? SMALL : LONG_PAGES, random);
            LooseFile file = new LooseFile(seed.bytes);
            file.chunks.forEach(pages -> addOddities(pages, random));
            store.put(FILE, file.write(codecFor(seed, random), random.nextBoolean(), random.nextBoolean(), random));

            ParquetSource source = unguarded(cold().inspect(FILE, seed.schema));
            assertThat(readInEveryWay(fuzz, source, seed.schema, seed.rows, random))
                    .as("every read is answered")
                    .isTrue();
        });
    }

    @Test
    void aDamagedMapIsPassedOverOrReported() throws InterruptedException {
        List<Seed> seeds = List.of(SMALL.get(0), SMALL.get(1), LONG_PAGES.get(0), LONG_PAGES.get(1), LONG_PAGES.get(2));
        List<byte[]> maps = seeds.stream()
                .map(seed -> {
                    store.put(FILE, seed.bytes);
                    cold().storeMap(seed.source, MAP);
                    return store.get(MAP);
                })
                .toList();
        Fuzz.run("maps of pages", 400, (fuzz, random) -> {
            int choice = random.nextInt(seeds.size());
            Seed seed = seeds.get(choice);
            boolean resealed = random.nextInt(8) > 0;
            store.put(FILE, seed.bytes);
            store.put(
                    MAP,
                    resealed ? Damage.behindChecksums(maps.get(choice), random) : Damage.of(maps.get(choice), random));
            int[] positions = random.ints(40, 0, seed.rows.size()).sorted().toArray();

            Optional<List<Object[]>> rows = fuzz.read(
                    FILE,
                    () -> cold().fetch(
                                    seed.source,
                                    MAP,
                                    seed.schema.columns(),
                                    positions,
                                    ReadRoom.holding(new Heap(1L << 30), 0)));
            if (!resealed) {
                Fixture.assertRows(
                        rows.orElseThrow(),
                        Arrays.stream(positions).mapToObj(seed.rows::get).toList());
            }
        });
    }

    @Test
    void aDamagedPackOfFootersIsPassedOver() throws InterruptedException {
        Seed seed = SMALL.get(0);
        store.put(FILE, seed.bytes);
        StoredFile file = new StoredFile(store, FILE, null);
        Inspection inspection =
                Inspection.of(file, seed.bytes.length, Trailer.find(file, seed.bytes.length), null, Fuzz.INLINE);
        FooterPacks.write(store, "table", List.of(FooterPacks.entryOf(inspection)), 0);
        String location = FooterPacks.list(store, "table")
                .get(FooterPacks.identityOf(seed.source))
                .location();
        byte[] pack = store.get(location);
        Fuzz.run("packs of footers", 500, (fuzz, random) -> {
            store.put(location, Damage.behindChecksums(pack, random));
            assertThat(fuzz.read(FILE, () -> cold().open(seed.source, new FooterPacks(List.of(location)))))
                    .isPresent();
        });
    }

    private void takeInDamaged(Fuzz fuzz, Seed seed, Random random) throws IOException {
        store.put(FILE, damaged(fuzz, seed, random));
        fuzz.read(REFUSAL, () -> cold().through(TakeIn.partOf(store, true)).outlineOf(FILE));
        fuzz.read(REFUSAL, () -> cold().inspect(FILE, seed.schema));
        // A followed table's file is taken with no look at its pages.
        fuzz.read(REFUSAL, () -> unguarded(cold().inspectFooter(FILE, seed.schema, fields -> Binding.BY_NAME)))
                .ifPresent(source -> {
                    fuzz.read(FILE, () -> cold().bounds(source, seed.schema.columns()));
                    fuzz.read(FILE, () -> cold().misleadsOthers(source));
                    fuzz.read(FILE, () -> cold().firstSums(source));
                    readInEveryWay(fuzz, source, seed.schema, null, random);
                });
    }

    /** Holds each answer to the rows, or if they are null to a scan. Returns whether every read was answered. */
    private boolean readInEveryWay(Fuzz fuzz, ParquetSource source, Schema schema, List<Object[]> rows, Random random) {
        ParquetFiles files = cold();
        store.delete(List.of(MAP));
        boolean answered = fuzz.read(FILE, () -> {
                    files.storeMap(source, MAP);
                    return true;
                })
                .isPresent();
        int count = Math.min(source.rows(), MOST_ROWS);
        for (int i = 0; i < Math.min(MOST_COLUMNS, schema.columns().size()) && count > 0; i++) {
            int place = i;
            List<Column> column = List.of(schema.columns().get(i));
            Optional<List<Object[]>> scanned = fuzz.read(
                    FILE,
                    () -> Stream.generate(files.open(source).rows(column)::next)
                            .limit(count)
                            .toList());
            Optional<List<Object[]>> right = rows == null
                    ? scanned
                    : Optional.of(
                            rows.stream().map(row -> new Object[] {row[place]}).toList());
            answered &= agrees("a scan", scanned, right);
            for (String map : Arrays.asList(null, null, MAP)) {
                int[] positions =
                        random.ints(1 << random.nextInt(6), 0, count).sorted().toArray();
                answered &= agrees(
                        "a fetch with the map " + map,
                        fuzz.read(
                                FILE,
                                () -> files.fetch(
                                        source, map, column, positions, ReadRoom.holding(new Heap(1L << 30), 0))),
                        right.map(all ->
                                Arrays.stream(positions).mapToObj(all::get).toList()));
            }
            int from = random.nextInt(count);
            int to = random.nextInt(from, count) + 1;
            List<Column> leaves = indexableIn(schema, column.get(0));
            if (leaves.isEmpty()) {
                continue;
            }
            IndexTerms terms = IndexTerms.of(List.of(Fuzz.any(leaves, random)));
            answered &= agrees(
                    "keys",
                    fuzz.read(FILE, () -> {
                        List<String> keys = new ArrayList<>();
                        terms.scan(files.open(source), List.of())
                                .run(from, to, batch -> keys.addAll(Fixture.hex(batch)));
                        return keys;
                    }),
                    right.filter(all -> rows != null || !column.get(0).type().nested())
                            .map(all -> {
                                KeyBatchBuilder keys = terms.keysOfRows(column, new KeyBuffer());
                                all.subList(from, to).forEach(keys::add);
                                return Fixture.hex(keys.batch());
                            }));
        }
        return answered;
    }

    private static List<Column> indexableIn(Schema schema, Column column) {
        return IntStream.rangeClosed(1, schema.lastColumnId())
                .mapToObj(id -> FieldPaths.withId(schema, id))
                .flatMap(Optional::stream)
                .filter(field -> field.rootId() == column.id() && !field.type().nested())
                .toList();
    }

    private static boolean agrees(String read, Optional<?> answer, Optional<?> right) {
        if (answer.isPresent() && right.isPresent()) {
            assertThat(Fixture.comparable(answer.get()).equals(Fixture.comparable(right.get())))
                    .as("the values of %s are right", read)
                    .isTrue();
        }
        return answer.isPresent();
    }

    private static byte[] damaged(Fuzz fuzz, Seed seed, Random random) throws IOException {
        int kind = random.nextInt(12);
        fuzz.describe(kind < 3 ? "any bytes" : "a page's body");
        if (kind < 3) {
            return kind > 0
                    ? Damage.of(seed.bytes, random)
                    : Damage.within(
                            seed.bytes, seed.bytes.length - seed.source.footerLength(), seed.bytes.length, random);
        }
        LooseFile file = new LooseFile(seed.bytes);
        LoosePage page = Fuzz.any(Fuzz.any(file.chunks, random), random);
        switch (kind) {
            case 3, 4 -> file.footerChange = footer -> changeAField(fuzz, footer, random);
            case 5, 6 -> page.headerChange = header -> changeAField(fuzz, header, random);
            case 7 -> file.indexChange = index -> changeAField(fuzz, index, random);
            case 8 -> page.storedChange = stored -> Damage.of(stored, random);
            default -> {
                if (page.levels.length > 0 && random.nextInt(3) == 0) {
                    page.levels = Damage.within(page.levels, 0, page.levels.length, random);
                } else {
                    page.body = Damage.of(page.body, random);
                }
            }
        }
        return file.write(codecFor(seed, random), random.nextBoolean(), kind == 7 || random.nextBoolean(), random);
    }

    /** Only the first three let a long page be read in part. */
    private static CompressionCodec codecFor(Seed seed, Random random) {
        return Fuzz.any(LONG_PAGES.contains(seed) ? CODECS.subList(0, 3) : CODECS, random);
    }

    /** Each field's name is as likely as any other, however often it occurs. */
    private static void changeAField(Fuzz fuzz, Object struct, Random random) {
        Map<Field, List<Object>> owners = new LinkedHashMap<>();
        try {
            findFields(struct, owners);
            Field field = Fuzz.any(List.copyOf(owners.keySet()), random);
            fuzz.describe(field.getDeclaringClass().getSimpleName() + "." + field.getName());
            Object owner = Fuzz.any(owners.get(field), random);
            field.set(owner, changed(field.get(owner), random));
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }

    private static void findFields(Object value, Map<Field, List<Object>> owners) throws IllegalAccessException {
        if (value instanceof List<?> list) {
            for (Object element : list) {
                findFields(element, owners);
            }
        } else if (value instanceof TUnion<?, ?> union) {
            findFields(union.getFieldValue(), owners);
        } else if (value instanceof TBase<?, ?>) {
            for (Field field : value.getClass().getFields()) {
                if (!Modifier.isStatic(field.getModifiers()) && field.get(value) != null) {
                    owners.computeIfAbsent(field, absent -> new ArrayList<>()).add(value);
                    findFields(field.get(value), owners);
                }
            }
        }
    }

    private static Object changed(Object value, Random random) {
        if (value instanceof Number old) {
            long number = random.nextBoolean() ? Damage.number(random) : old.longValue() + random.nextInt(-8, 9);
            return old instanceof Long
                    ? (Object) number
                    : old instanceof Integer ? (Object) (int) number : (Object) (byte) number;
        }
        if (value instanceof Enum<?> constant) {
            return Fuzz.any(List.of(constant.getDeclaringClass().getEnumConstants()), random);
        }
        if (value instanceof String text) {
            // Arrow's schema is in Base64, and begins with four bytes of ones.
            return text.startsWith("/////")
                    ? Base64.getEncoder()
                            .encodeToString(Damage.of(Base64.getDecoder().decode(text), random))
                    : new String(Damage.of(text.getBytes(StandardCharsets.UTF_8), random), StandardCharsets.UTF_8);
        }
        if (value instanceof ByteBuffer bytes) {
            return ByteBuffer.wrap(
                    Damage.of(Arrays.copyOfRange(bytes.array(), bytes.position(), bytes.limit()), random));
        }
        if (value instanceof List<?> list) {
            List<Object> other = new ArrayList<>(list);
            if (!list.isEmpty()) {
                Object taken = other.remove(random.nextInt(list.size()));
                other.addAll(random.nextInt(list.size()), Collections.nCopies(random.nextInt(3), taken));
            }
            return other;
        }
        return value instanceof Boolean flag ? (Object) !flag : value;
    }

    /** Pages with no values, pages that readers must pass over, and the padding that fastparquet leaves. */
    private static void addOddities(List<LoosePage> pages, Random random) {
        for (LoosePage page : pages) {
            if (page.header.isSetData_page_header()
                    && page.header.getData_page_header().getEncoding() == Encoding.PLAIN
                    && random.nextInt(4) == 0) {
                page.body = Arrays.copyOf(page.body, page.body.length + 8);
            }
        }
        int first = pages.get(0).header.isSetDictionary_page_header() ? 1 : 0;
        while (random.nextInt(3) == 0) {
            PageHeader header = random.nextBoolean()
                    ? new PageHeader(PageType.INDEX_PAGE, 0, 0).setIndex_page_header(new IndexPageHeader())
                    : new PageHeader(PageType.DATA_PAGE, 0, 0)
                            .setData_page_header(new DataPageHeader(0, Encoding.PLAIN, Encoding.RLE, Encoding.RLE));
            pages.add(random.nextInt(first, pages.size() + 1), new LoosePage(header, new byte[0], new byte[8]));
        }
    }

    private static byte[] flat(Fixture fixture, Path folder, int variant, int rows, int rowsPerPage)
            throws IOException {
        Random random = new Random(variant);
        fixture.writeForeign(
                folder.resolve("flat"),
                "optional binary noise; required int64 number; optional fixed_len_byte_array(150) wide;",
                options -> options.withCompressionCodec(CompressionCodecName.fromParquet(CODECS.get(variant % 3)))
                        .withDictionaryEncoding(variant >= 4)
                        .withPageRowCountLimit(rowsPerPage)
                        .withMinRowCountForPageSizeCheck(1),
                rows,
                (group, row) -> {
                    group.append("number", random.nextLong());
                    if (variant % 2 == 0 || random.nextInt(40) > 0) {
                        byte[] noise = new byte[400];
                        new Random(row % 4 == 0 ? 0 : random.nextLong()).nextBytes(noise);
                        group.append("noise", Binary.fromConstantByteArray(noise, 0, 100 * random.nextInt(5)))
                                .append("wide", Binary.fromConstantByteArray(noise, 0, 150));
                    }
                });
        return fixture.store.get("flat");
    }

    /** With no ETag and no digest, which would keep the damage from the parsers. */
    private static ParquetSource unguarded(ParquetSource file) {
        return new ParquetSource(
                FILE, file.size(), null, file.footerLength(), file.footerChecksum(), file.rows(), file.binding());
    }

    /** A store's own checksums excuse no check, since the damage may be older than the upload. */
    private ParquetFiles cold() {
        ForwardingStore likeS3 = new ForwardingStore(store) {
            @Override
            public Capabilities capabilitiesOf(String location) {
                return Capabilities.AWS;
            }
        };
        return new ParquetFiles(likeS3, Fuzz.INLINE, Fuzz.emptyCache());
    }
}
