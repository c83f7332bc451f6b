package io.tidemark.format.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SchemasTest {
    private final RandomValues random = new RandomValues(new Random(1));

    @Test
    void typesAndValuesSurviveText() {
        for (int i = 0; i < 5_000; i++) {
            String name = random.type(3);
            Type type = Types.parse(name);
            assertThat(Types.name(type)).isEqualTo(name);
            if (!type.nested()) {
                Object value = random.value(type);
                assertThat(Values.parse(type, Values.text(type, value))).isEqualTo(value);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "varchar",
                "decimal",
                "decimal(39,0)",
                "decimal(2,3)",
                "list<int",
                "struct<>",
                "struct<a:int,a:int>",
                "int x",
                "struct<`a:int>"
            })
    void badTypesAreRefused(String text) {
        assertThatThrownBy(() -> Types.parse(text)).hasMessageStartingWith("Invalid type '" + text + "'");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            int | 2147483648
            long | 1.0
            float | 1e39
            double | 1d
            boolean | yes
            date | 2027-02-30
            timestamp | 2027-01-01T00:00:00Z
            timestamptz | 2027-01-01T00:00:00
            uuid | 1-1-1-1-1
            binary | ***
            decimal(4,2) | 1.501
            decimal(4,2) | 100
            decimal(4,2) | 1e-999999999
            timestamp | 2027-01-01T00:00:00.0000001
            """)
    void valuesAreNeverBentToFit(String type, String text) {
        assertThatThrownBy(() -> Values.parse(Types.parse(type), text)).hasMessageStartingWith("Invalid " + type);
    }

    @Test
    void offsetsKeepTheirSeconds() {
        assertThat(Values.parse(Type.Primitive.TIMESTAMPTZ, "1850-01-01 00:00:00-00:01:15"))
                .isEqualTo(Instant.parse("1850-01-01T00:01:15Z"));
    }

    @Test
    void idsAreUniqueAndKeysRequired() {
        Schema schema = Schemas.create(List.of(column("tags", "map<string,int>"), column("id", "long")), List.of("id"));

        assertThat(schema.keyColumns()).containsExactly(new Column(2, "id", Type.Primitive.LONG, true));
        assertThat(Schemas.withColumn(schema, column("note", "string"))
                        .column("note")
                        .id())
                .isEqualTo(5);
        assertThatThrownBy(() -> Schemas.withColumn(schema, column("ID", "int")))
                .hasMessageContaining("already has a column 'id'");
        assertThatThrownBy(() -> Schemas.withColumn(schema, new ColumnDefinition("n", "int", true)))
                .hasMessageContaining("optional");
        assertThatThrownBy(() -> Schemas.create(List.of(column("a", "list<int>")), List.of("a")))
                .hasMessageContaining("nested");
        assertThatThrownBy(() -> Schemas.create(List.of(column("a", "int")), List.of("b")))
                .hasMessageContaining("Unknown column 'b'");
    }

    private static ColumnDefinition column(String name, String type) {
        return new ColumnDefinition(name, type, false);
    }
}
