package io.tidemark.format.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Allowance;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.key.CoveringKeys;
import io.tidemark.format.key.KeyBatchBuilder;
import io.tidemark.format.key.KeyBuffer;
import io.tidemark.format.key.KeyVisitor;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Entries that are made a column at a time are those that writers make a row at a time. */
class CoveringScanTest {
    private static final Schema SCHEMA =
            Fixture.schema("text string", "rare string", "few string", "bytes binary", "n long", "at timestamptz");

    private final Fixture fixture = new Fixture();
    private final Random random = new Random(1);
    private final List<Object[]> rows =
            IntStream.range(0, 30_000).mapToObj(this::row).toList();
    private final ParquetReader file = fixture.files.open(fixture.write("flat", SCHEMA.columns(), rows));

    @ParameterizedTest
    @CsvSource({
        "text, few bytes n at",
        "rare, at n text",
        "few, rare",
        "bytes, n few",
        "n, text bytes",
        "text at, rare few n"
    })
    void theyAreTheSame(String indexed, String included) {
        IndexTerms terms = IndexTerms.parse(SCHEMA, List.of(indexed.split(" ")), "index");
        List<Column> carried =
                Stream.of(included.split(" ")).map(SCHEMA::column).toList();
        KeyBatchBuilder keys = terms.keysOfRows(SCHEMA.columns(), new KeyBuffer());
        KeyBatchBuilder values = new KeyBatchBuilder(SCHEMA.columns(), carried);
        rows.forEach(keys::add);
        rows.forEach(values::add);
        List<String> byRow = new ArrayList<>();
        new CoveringKeys(Allowance.CLAIMED)
                .join(keys.batch(), values.batch(), 0)
                .forEach(0, into(byRow));

        List<String> byColumn = new ArrayList<>();
        terms.scan(file, carried).forEach(into(byColumn));
        List<String> marking = new ArrayList<>();
        terms.scan(file, carried).markingUnreadable(carried).forEach(into(marking));

        assertThat(byColumn.equals(byRow)).isTrue();
        assertThat(marking.equals(byRow)).isTrue();
    }

    /** A wait for memory also ends when its request does, which says nothing about the file. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEndedWaitForMemoryIsNoFaultOfAValue(boolean marking) {
        IndexTerms terms = IndexTerms.parse(SCHEMA, List.of("at"), "index");
        List<Column> carried = List.of(SCHEMA.column("n"));
        TidemarkException ended = ErrorCode.UNAVAILABLE.error("The request's caller has left");
        AtomicInteger claims = new AtomicInteger();
        Consumer<Allowance> scan = memory -> terms.scan(file, carried)
                .markingUnreadable(marking ? carried : List.of())
                .countedIn(memory)
                .run(any -> {});
        scan.accept(any -> claims.incrementAndGet());

        assertThat(claims).hasPositiveValue();
        for (int failing = 0; failing < claims.get(); failing++) {
            AtomicInteger left = new AtomicInteger(failing);
            assertThatThrownBy(() -> scan.accept(any -> {
                        if (left.getAndDecrement() == 0) {
                            throw ended;
                        }
                    }))
                    .isSameAs(ended);
        }
    }

    /** In {@code rare}, few batches have a byte that needs an escape, and one has it last. */
    private Object[] row(int number) {
        byte[] bytes = new byte[random.nextInt(20)];
        IntStream.range(0, bytes.length).forEach(i -> bytes[i] = (byte) (random.nextInt(5) - 2));
        Object[] row = {
            "é" + Long.toHexString(random.nextLong()).repeat(random.nextInt(5)),
            "r" + number + (number % 9999 == 2 ? "\u0001" : ""),
            List.of("", "a", "out for delivery today").get(random.nextInt(3)),
            bytes,
            random.nextLong(),
            Instant.ofEpochMilli(random.nextInt())
        };
        if (number == 29_999) {
            row[1] = "last\u0000";
        } else if (number % 7 == 0) {
            row[random.nextInt(row.length)] = null;
        }
        return row;
    }

    private static KeyVisitor into(List<String> entries) {
        return (position, bytes, start, end) ->
                entries.add(position + " " + HexFormat.of().formatHex(bytes, start, end));
    }
}
