package io.tidemark.format.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import org.apache.parquet.example.data.Group;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InspectTest {
    private static final String NAME = "events.parquet";

    private final Fixture fixture = new Fixture();

    @TempDir
    Path folder;

    @Test
    void bindsByNameInAnyCaseAndOrderAndWidensTypes() throws IOException {
        write(
                "required float W = 1; required int32 ID = 2; required int32 cents (DECIMAL(5,2)); required binary s;",
                row -> row.append("W", 1.5f)
                        .append("ID", -10)
                        .append("cents", -800)
                        .append("s", "00501"));

        assertRow(
                Fixture.schema("id long", "w double", "cents decimal(38,4)", "s string", "later date"),
                -10L,
                1.5,
                new BigDecimal("-8.0000"),
                "00501",
                null);
    }

    @Test
    void anExplicitBindingIgnoresExtraFieldsAndHonoursConstants() throws IOException {
        write(
                "required int32 old_name = 1; required int32 dropped = 9;",
                row -> row.append("old_name", 7).append("dropped", 8));
        Schema schema = Fixture.schema("id int", "day date required");

        ParquetSource source = fixture.files.inspect(NAME, schema, new Binding(true, Map.of(2, "2027-01-05")));

        fixture.assertReads(
                source, schema.columns(), List.<Object[]>of(new Object[] {7, LocalDate.of(2027, 1, 5)}), new Random(1));
    }

    @Test
    void aStructKeepsItsNullsWhenNoneOfItsFieldsIsWanted() throws IOException {
        fixture.writeForeign(
                folder.resolve(NAME),
                "optional group point { repeated int32 old; }",
                options -> options,
                3,
                (row, i) -> {
                    if (i != 1) {
                        row.addGroup("point").append("old", 1).append("old", 2);
                    }
                });
        Schema schema = Fixture.schema("point struct<x:int>");
        Object[] present = {Collections.singletonMap("x", null)};

        fixture.assertReads(
                fixture.files.inspect(NAME, Schemas.create(fixture.files.columnsOf(NAME), List.of())),
                schema.columns(),
                List.of(present, new Object[] {null}, present),
                new Random(1));
    }

    @Test
    void aPageOfNumbersThatCannotBeReadIsRefused() throws IOException {
        write("required int64 id;", row -> row.append("id", 7L));
        byte[] bytes = Files.readAllBytes(folder.resolve(NAME));
        Arrays.fill(bytes, 4, 12, (byte) 0xFF);
        Files.write(folder.resolve(NAME), bytes);
        fixture.store.put(NAME, bytes);
        assertRefused("page", "id long");
    }

    @Test
    void readsTwoLevelLists() throws IOException {
        write(
                "optional group a (LIST) { repeated int32 n; } optional group b (LIST) { repeated group array { required int32 n; } }",
                row -> {
                    row.addGroup("a").append("n", 1).append("n", 2);
                    row.addGroup("b").addGroup("array").append("n", 3);
                });

        assertRow(fixture.schemaOf(NAME), List.of(1, 2), List.of(Map.of("n", 3)));
    }

    @Test
    void refusesWhatDoesNotFit() throws IOException {
        write(
                "required int64 id; optional binary note (STRING); required int32 cents (DECIMAL(5,2));",
                row -> row.append("id", 1L << 40).append("cents", 150));

        assertRefused("unknown column 'note'. Expected id, cents", "id long", "cents decimal(5,2)");
        assertRefused("column 'id' is long in the file, but string in the table", "id string");
        assertRefused("column 'id' is long in the file, but list<long>", "id list<long>");
        assertRefused("column 'id' has a value that does not fit int", "id int");
        assertRefused("column 'cents' is decimal(5,2) in the file", "cents decimal(9,1)");
        assertRefused("lacks the required column 'key'", "key long required");
        assertRefused("column 'note' has nulls", "note string required");
    }

    @Test
    void narrowsOnlyWhenTheValuesFit() throws IOException {
        write("required int64 id;", row -> row.append("id", 5L));
        assertRow(Fixture.schema("id int"), 5);

        writeWithoutStatistics("required int64 id;", row -> row.append("id", 5L));
        assertRow(Fixture.schema("id int"), 5);

        writeWithoutStatistics("required int64 id;", row -> row.append("id", 1L << 40));
        assertRefused("does not fit int", "id int");
    }

    @Test
    void refusesAmbiguousNamesAndOtherKindsOfFile() throws IOException {
        write(
                "required int32 ID; required int32 Id;",
                row -> row.append("ID", 1).append("Id", 2));
        assertRefused("both 'ID' and 'Id'", "id int");

        fixture.store.put(NAME, "id,note\n1,not Parquet\n".getBytes(StandardCharsets.UTF_8));
        assertRefused("not Parquet", "id int");

        fixture.store.delete(List.of(NAME));
        assertRefused("missing", "id int");
    }

    @Test
    void whatTheFooterHidesIsRefusedToo() throws IOException {
        writeWithoutStatistics("optional int32 id; required int32 n;", row -> row.append("n", 1));
        assertRefused("column 'id' has nulls", "id int required", "n int");
    }

    @Test
    void whatAnEarlierReleaseLetInIsAnErrorWhenRead() throws IOException {
        writeWithoutStatistics(
                "required int64 at (TIMESTAMP(NANOS,true)); optional int32 id;", row -> row.append("at", 1_001L));
        Schema schema = Fixture.schema("at timestamptz", "id int required");
        ParquetReader reader = fixture.files.open(fixture.files.inspect(NAME, Fixture.schema("at long", "id int")));
        List<String> problems = List.of("finer than a microsecond", "a row is null");
        for (int i = 0; i < problems.size(); i++) {
            List<Column> column = schema.columns().subList(i, i + 1);
            assertThatThrownBy(() -> Fixture.scan(reader, column)).hasMessageContainingAll(NAME, problems.get(i));
            assertThatThrownBy(() -> Fixture.keys(reader, column)).hasMessageContainingAll(NAME, problems.get(i));
        }
    }

    @Test
    void nanosecondsFitALong() throws IOException {
        long nanos = 1_700_000_000_123_456_789L;
        write("required int64 at (TIMESTAMP(NANOS,true));", row -> row.append("at", nanos));
        assertThatThrownBy(() -> fixture.files.inspect(NAME, Fixture.schema("at timestamptz")))
                .hasMessageContaining("as long");
        Schema schema = Fixture.schema("at long");
        assertThat(fixture.files
                        .open(fixture.files.inspect(NAME, schema))
                        .rows(schema.columns())
                        .next())
                .containsExactly(nanos);
    }

    private void write(String fields, Consumer<Group> fill) throws IOException {
        fixture.writeForeign(folder.resolve(NAME), fields, options -> options, 1, (row, i) -> fill.accept(row));
    }

    private void writeWithoutStatistics(String fields, Consumer<Group> fill) throws IOException {
        fixture.writeForeign(
                folder.resolve(NAME),
                fields,
                options -> options.withStatisticsEnabled(false),
                1,
                (row, i) -> fill.accept(row));
    }

    private void assertRow(Schema schema, Object... row) {
        fixture.assertReads(
                fixture.files.inspect(NAME, schema), schema.columns(), List.<Object[]>of(row), new Random(1));
    }

    private void assertRefused(String message, String... columns) {
        assertThatThrownBy(() -> fixture.files.inspect(NAME, Fixture.schema(columns)))
                .isInstanceOfSatisfying(
                        TidemarkException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.INVALID))
                .hasMessageContainingAll(NAME, message);
    }
}
