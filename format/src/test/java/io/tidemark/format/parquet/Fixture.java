package io.tidemark.format.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.core.SystemScheduler;
import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.key.KeyBatchBuilder;
import io.tidemark.format.key.KeyBuffer;
import io.tidemark.format.key.KeyedValues;
import io.tidemark.format.key.TextFunction;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.FieldPaths;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.format.schema.Type;
import io.tidemark.store.MemoryStore;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;

/** A store in memory, and the checks that the Parquet tests share. */
final class Fixture {
    static final Scheduler SCHEDULER = new SystemScheduler();

    final MemoryStore store = new MemoryStore();
    final ParquetFiles files = withEmptyCache();

    ParquetFiles withEmptyCache() {
        return new ParquetFiles(store, SCHEDULER, new ReadCache(SCHEDULER, 16 << 20));
    }

    static Schema schema(String... namesAndTypes) {
        return Schemas.create(
                Arrays.stream(namesAndTypes)
                        .map(text -> text.split(" "))
                        .map(words -> new ColumnDefinition(words[0], words[1], words.length > 2))
                        .toList(),
                List.of());
    }

    Schema schemaOf(String location) {
        return Schemas.create(files.columnsOf(location), List.of());
    }

    ParquetSource write(String location, List<Column> columns, List<Object[]> rows) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        ParquetWriter writer = new ParquetWriter(columns, out);
        rows.forEach(writer::write);
        ParquetSource source = writer.finish(location);
        store.put(location, out.toByteArray());
        return source;
    }

    /** Has parquet-java write the file, and stores it under its own name. */
    void writeForeign(
            Path file,
            String fields,
            UnaryOperator<ExampleParquetWriter.Builder> options,
            int rows,
            BiConsumer<Group, Integer> fill)
            throws IOException {
        MessageType type = MessageTypeParser.parseMessageType("message m {" + fields + "}");
        Files.deleteIfExists(file);
        try (var writer = options.apply(
                        ExampleParquetWriter.builder(new LocalOutputFile(file)).withType(type))
                .build()) {
            for (int i = 0; i < rows; i++) {
                Group group = new SimpleGroup(type);
                fill.accept(group, i);
                writer.write(group);
            }
        }
        store.put(file.getFileName().toString(), Files.readAllBytes(file));
    }

    List<Object[]> reference(String location, Path folder) throws IOException {
        return Reference.read(Files.write(folder.resolve("reference.parquet"), store.get(location)));
    }

    /** Scans, fetches and key scans must all give these rows. */
    void assertReads(ParquetSource source, List<Column> columns, List<Object[]> expected, Random random) {
        assertThat(source.rows()).isEqualTo(expected.size());
        ParquetReader reader = files.open(source);
        assertRows(scan(reader, columns), expected);
        for (int oneIn : new int[] {1, 7, Math.max(1, expected.size() / 2), Math.max(1, expected.size() / 2)}) {
            int[] positions = IntStream.range(0, expected.size())
                    .filter(i -> random.nextInt(oneIn) == 0)
                    .toArray();
            assertRows(
                    reader.fetch(columns, positions),
                    Arrays.stream(positions).mapToObj(expected::get).toList());
        }
        List<Column> flat = new ArrayList<>(
                columns.stream().filter(column -> !column.type().nested()).toList());
        Collections.shuffle(flat, random);
        for (int i = 0; i < flat.size(); i++) {
            for (List<Column> key : List.of(flat.subList(i, i + 1), flat.subList(i, Math.min(flat.size(), i + 3)))) {
                KeyBatchBuilder builder = new KeyBatchBuilder(columns, key);
                expected.forEach(builder::add);
                assertThat(keys(reader, key)).as("keys of %s", key).isEqualTo(hex(builder.batch()));
            }
        }
        Schema schema = new Schema(columns, List.of());
        List<Column> fields = IntStream.rangeClosed(1, schema.lastColumnId())
                .mapToObj(id -> FieldPaths.withId(schema, id))
                .flatMap(Optional::stream)
                .filter(field -> field.path() != null && !field.type().nested())
                .toList();
        for (Column field : fields) {
            assertField(reader, columns, expected, field, flat, random);
        }
        assertValuesOfMaps(reader, columns, expected, random);
    }

    /** Reading a nested field by itself, as values or as keys, must give what the whole rows hold. */
    static void assertField(
            ParquetReader reader,
            List<Column> columns,
            List<Object[]> rows,
            Column field,
            List<Column> beside,
            Random random) {
        int root = columns.stream().map(Column::id).toList().indexOf(field.rootId());
        List<Object[]> values = rows.stream()
                .map(row -> new Object[] {FieldPaths.valueIn(row[root], field)})
                .toList();
        int from = random.nextInt(rows.size() + 1);
        int to = random.nextInt(from, rows.size() + 1);
        List<Column> read = List.of(FieldPaths.asRead(field));
        assertRows(scan(reader, read), values);
        assertRows(reader.fetch(read, IntStream.range(from, to).toArray()), values.subList(from, to));
        Column other = beside.isEmpty() ? field : beside.get(0);
        for (IndexTerms terms : List.of(
                IndexTerms.of(List.of(field)),
                IndexTerms.of(List.of(other, field)),
                under(
                        List.of(field, other),
                        0,
                        TextFunction.UPPER_16,
                        TextFunction.LOWER_16,
                        TextFunction.NO_SPACES_16),
                under(List.of(field), 0, TextFunction.WORDS_16),
                under(
                        other.inList() ? List.of(field) : List.of(other, field, other),
                        other.inList() ? 0 : 1,
                        TextFunction.LOWER_16,
                        TextFunction.TRIGRAMS))) {
            assertEntries(reader, terms, columns, rows, 0, rows.size());
            if (from < to) {
                assertEntries(reader, terms, columns, rows, from, to);
            }
        }
    }

    private static IndexTerms under(List<Column> fields, int place, TextFunction... functions) {
        return new IndexTerms(
                fields,
                fields.get(place).type() == Type.Primitive.STRING ? Map.of(place, List.of(functions)) : Map.of(),
                Map.of());
    }

    private static void assertValuesOfMaps(
            ParquetReader reader, List<Column> columns, List<Object[]> rows, Random random) {
        for (int i = 0; i < columns.size(); i++) {
            Column map = columns.get(i);
            if (!rows.isEmpty()
                    && rows.get(random.nextInt(rows.size()))[i] instanceof Map<?, ?> some
                    && !some.isEmpty()) {
                String key = some.keySet().iterator().next().toString();
                if (KeyedValues.typeIn(map, key).isPresent()) {
                    IndexTerms terms = new IndexTerms(List.of(map, map), Map.of(), Map.of(0, key, 1, "0"));
                    assertEntries(reader, terms, columns, rows, random.nextInt(rows.size()), rows.size());
                }
            }
        }
    }

    private static void assertEntries(
            ParquetReader reader, IndexTerms terms, List<Column> columns, List<Object[]> rows, int from, int to) {
        KeyBatchBuilder builder = terms.keysOfRows(columns, new KeyBuffer());
        rows.subList(from, to).forEach(builder::add);
        List<String> entries = new ArrayList<>();
        int[] position = {from};
        terms.scan(reader, List.of()).run(from, to, batch -> {
            entries.addAll(entriesOf(batch, position[0]));
            position[0] += batch.rows();
        });
        assertThat(entries).as("entries of %s", terms).isEqualTo(entriesOf(builder.batch(), from));
        assertThat(position[0]).isEqualTo(to);
    }

    private static List<String> entriesOf(KeyBatch batch, int firstPosition) {
        List<String> entries = new ArrayList<>();
        batch.forEach(
                firstPosition,
                (position, bytes, start, end) ->
                        entries.add(position + " " + HexFormat.of().formatHex(bytes, start, end)));
        return entries;
    }

    static List<Object[]> scan(ParquetReader reader, List<Column> columns) {
        List<Object[]> rows = new ArrayList<>();
        reader.rows(columns).forEachRemaining(rows::add);
        return rows;
    }

    static List<String> keys(ParquetReader reader, List<Column> columns) {
        List<String> keys = new ArrayList<>();
        reader.readKeys(columns, batch -> keys.addAll(hex(batch)));
        return keys;
    }

    static void assertRows(List<Object[]> actual, List<Object[]> expected) {
        assertThat(actual).hasSameSizeAs(expected);
        for (int i = 0; i < actual.size(); i++) {
            assertThat(comparable(actual.get(i))).as("row %d", i).isEqualTo(comparable(expected.get(i)));
        }
    }

    /** Gives arrays equality by content, and maps equality in order. */
    static Object comparable(Object value) {
        if (value instanceof Object[] row) {
            return comparable(Arrays.asList(row));
        }
        if (value instanceof List<?> list) {
            return list.stream().map(Fixture::comparable).toList();
        }
        if (value instanceof Map<?, ?> map) {
            return Optional.of(map.entrySet().stream()
                    .map(entry -> comparable(Arrays.asList(entry.getKey(), entry.getValue())))
                    .toList());
        }
        return value instanceof byte[] bytes ? ByteBuffer.wrap(bytes) : value;
    }

    static List<String> hex(KeyBatch batch) {
        return IntStream.range(0, batch.count())
                .mapToObj(i -> HexFormat.of().formatHex(batch.bytes(), batch.offsets()[i], batch.offsets()[i + 1]))
                .toList();
    }
}
