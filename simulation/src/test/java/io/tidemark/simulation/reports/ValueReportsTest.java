package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.TAGGED;
import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.engine.command.AddColumn;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Values;
import io.tidemark.simulation.model.Cargo;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Values that other systems' indexes have got wrong. See journal/decisions/faults-of-other-systems.md. */
class ValueReportsTest {
    @ParameterizedTest
    @EnumSource
    void report14KeysThatUtf16AndUtf8OrderDifferently(Layout layout) {
        String basic = "\uE000";
        String supplementary = Character.toString(0x20000);
        Story.tell(Story.schema(List.of("key"), "version int", "key string"), story -> {
            story.build(layout, "key");
            story.write(row(1, basic), row(2, supplementary));
            story.write(row(3, supplementary), row(4, basic));
            // Settled, so that the runs answer and not the tail.
            story.compact();
            story.merge("key", i -> row(0, "filler" + i));

            assertThat(story.find("key", new Condition.In(List.of(row(supplementary), row(basic)))))
                    .containsExactlyInAnyOrder(3, 4);
            if (layout == Layout.SORTED) {
                assertThat(story.find("key", new Condition.Range(row(basic), row(supplementary))))
                        .containsExactly(4);
            }
        });
    }

    @Test
    void report15NullIsNeitherTheEmptyStringNorTheWord() {
        Story.tell(TAGGED, story -> {
            story.write(row(1, null), row(2, ""), row(3, "null"));
            story.build(Layout.SORTED, "tag");
            Runnable check = () -> {
                assertThat(story.find("tag", new Condition.IsNull())).containsExactly(1);
                assertThat(story.equalTo("tag", "")).containsExactly(2);
                assertThat(story.equalTo("tag", "null")).containsExactly(3);
                assertThat(story.equalTo("tag", "x")).isEmpty();
                assertThat(story.equalTo("tag", (Object) null)).isEmpty();
                assertThat(story.find("tag", new Condition.Range(null, row("z"))))
                        .containsExactly(2, 3);
                assertThat(story.find("tag", new Condition.Prefix(row("")))).containsExactly(2, 3);
            };

            check.run();
            story.write(row(1, "x"));
            assertThat(story.find("tag", new Condition.IsNull())).isEmpty();
            assertThat(story.equalTo("tag", "x")).containsExactly(1);
            story.write(row(1, null));
            check.run();
        });
    }

    @Test
    void report15AHashIndexPlainlyRefusesANullTest() {
        Story.tell(TAGGED, story -> {
            story.write(row(1, null), row(2, ""));
            story.build(Layout.HASH, "tag");

            assertThat(story.equalTo("tag", "")).containsExactly(2);
            assertThatThrownBy(() -> story.find("tag", new Condition.IsNull()))
                    .hasMessageContaining("create a sorted index");
        });
    }

    @ParameterizedTest
    @EnumSource
    void report16SeparatorsInsideCompositeKeys(Layout layout) {
        List<List<String>> keys = List.of(
                List.of("a,b", "c"),
                List.of("a", "b,c"),
                List.of("a:b", "c"),
                List.of("a", ":b$c"),
                List.of("a\\", "b"),
                List.of("a", "\\b"),
                List.of("a\0", "b"),
                List.of("a", "\0b"),
                List.of("AB1", "2"),
                List.of("AB1 2", ""));
        Story.tell(Story.schema(List.of("one", "two"), "number int", "one string", "two string"), story -> {
            story.write(IntStream.range(0, keys.size())
                    .mapToObj(i -> row(i, keys.get(i).get(0), keys.get(i).get(1)))
                    .toArray(Object[][]::new));
            story.build(layout, "one", "two");
            story.build(layout, "one");
            Runnable check = () -> IntStream.range(0, keys.size())
                    .forEach(
                            i -> assertThat(story.equalTo("one-two", keys.get(i).toArray()))
                                    .containsExactly(i));

            check.run();
            story.compact();
            check.run();
            assertThat(story.equalTo("one", "AB1")).containsExactly(8);
            assertThat(story.equalTo("one", "AB1 2")).containsExactly(9);
        });
    }

    @ParameterizedTest
    @EnumSource
    void report17AColumnKeepsItsTypeAndNarrowerFilesAreWidened(Layout layout) {
        Story.tell(Story.schema(List.of(), "id int", "amount long"), story -> {
            story.build(layout, "amount");
            Cargo ints = story.client.writeFile(
                    Story.schema(List.of(), "id int", "amount int"), Collections.singletonList(row(1, 10)));
            story.commit(new Cargo(ints.name(), ints.kind(), List.of(List.of(1, 10L)), 2, ints.basis(), List.of()));

            // No command renames or retypes a column, and adding it again as another type is refused.
            assertThatThrownBy(
                            () -> story.client.execute(new AddColumn(new ColumnDefinition("amount", "double", false))))
                    .hasMessageContaining("already has a column 'amount'");
            story.write(row(2, 10L));
            story.awaitIndexes();

            assertThat(story.equalTo("amount", 10L)).containsExactly(1, 2);
        });
    }

    @ParameterizedTest
    @EnumSource
    void report18DecimalsCompareByValueAtAnyScaleAndPrecision(Layout layout) {
        String huge = "9".repeat(36) + ".99";
        Type type = new Type.Decimal(38, 2);
        Story.tell(Story.schema(List.of("id"), "id int", "price decimal(38,2)"), story -> {
            story.write(row(1, new BigDecimal("-8.00")), row(2, new BigDecimal("1.50")));
            story.build(layout, "price");
            story.write(row(3, new BigDecimal(huge)));
            Function<String, List<Object>> find = text -> story.equalTo("price", Values.parseProbe(type, text));

            assertThat(find.apply("1.5")).containsExactly(2);
            assertThat(find.apply("1.500")).containsExactly(2);
            assertThat(find.apply("1.501")).isEmpty();
            assertThat(find.apply("-8")).containsExactly(1);
            assertThat(find.apply(huge)).containsExactly(3);
        });
    }

    @ParameterizedTest
    @EnumSource
    void report19NanZerosAndLongTextLeaveAFileWithoutUsefulStatistics(Layout layout) {
        double negativeNan = Double.longBitsToDouble(0xFFF8_0000_0000_0001L);
        String longText = "x".repeat(8000);
        Schema schema = Story.schema(List.of(), "id int", "number double", "note string");
        List<Object[]> rows = List.of(
                row(1, 5.0, "short"),
                row(2, 0.0, longText),
                row(3, -0.0, null),
                row(4, Double.NaN, null),
                row(5, negativeNan, null));
        Story.tell(schema, story -> {
            story.commit(story.client.writeFile(schema, rows));
            story.build(layout, "number");
            story.build(layout, "note");

            assertThat(story.equalTo("number", 5.0)).containsExactly(1);
            assertThat(story.equalTo("number", 0.0)).containsExactly(2, 3);
            assertThat(story.equalTo("number", -0.0)).containsExactly(2, 3);
            assertThat(story.equalTo("number", Double.NaN)).containsExactly(4, 5);
            assertThat(story.equalTo("number", negativeNan)).containsExactly(4, 5);
            assertThat(story.equalTo("note", longText)).containsExactly(2);
            assertThat(story.equalTo("note", "short")).containsExactly(1);
            if (layout == Layout.SORTED) {
                assertThat(story.find("number", new Condition.Range(null, row(0.0))))
                        .isEmpty();
            }
        });
    }

    @ParameterizedTest
    @EnumSource
    void report20TimestampsKeepMicrosecondsAndTheSecondsOfAnOffset(Layout layout) {
        Type type = Type.Primitive.TIMESTAMPTZ;
        Story.tell(Story.schema(List.of("id"), "id int", "at timestamptz"), story -> {
            story.write(row(1, Values.parse(type, "2024-05-06T01:02:03.456789+09:00")));
            story.build(layout, "at");
            story.write(row(2, Values.parse(type, "1850-01-01T00:00:00-04:56:02")));

            assertThat(story.equalTo("at", Values.parseProbe(type, "2024-05-05T09:02:03.456789-07:00")))
                    .containsExactly(1);
            assertThat(story.equalTo("at", Instant.parse("2024-05-05T16:02:03.456000Z")))
                    .isEmpty();
            assertThat(story.equalTo("at", Instant.parse("1850-01-01T04:56:02Z")))
                    .containsExactly(2);
            assertThat(story.equalTo("at", Instant.parse("1850-01-01T04:56:00Z")))
                    .isEmpty();
        });
    }
}
