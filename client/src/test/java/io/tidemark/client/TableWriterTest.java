package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.SystemScheduler;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class TableWriterTest {
    private static final Schema SCHEMA = Schemas.create(List.of(new ColumnDefinition("n", "long", true)), List.of());

    private final SystemScheduler scheduler = new SystemScheduler();

    @AfterEach
    void close() {
        scheduler.close();
    }

    @Test
    void partsKeepTheOrderOfTheirRowsWhicheverFinishesFirst() {
        CompletableFuture<Boolean> secondDone = new CompletableFuture<>();
        Uploader outOfOrder = (kind, rows, omissions) -> {
            long first = (Long) rows.next()[0];
            if (first == 0) {
                secondDone.join();
            }
            secondDone.complete(true);
            return "from " + first;
        };
        assertThat(prepare(outOfOrder, 6L * PartBatches.MAX_ROWS + 1))
                .isEqualTo(LongStream.rangeClosed(0, 6)
                        .mapToObj(part -> "from " + part * PartBatches.MAX_ROWS)
                        .toList());
    }

    @Test
    void noRowsGiveOneEmptyPartAndAFailedUploadFailsAll() {
        assertThat(prepare((kind, rows, omissions) -> "rows: " + rows.hasNext(), 0))
                .containsExactly("rows: false");
        Uploader failing = (kind, rows, omissions) -> {
            throw ErrorCode.UNAVAILABLE.error("The store is away");
        };
        assertThatThrownBy(() -> prepare(failing, 1)).hasMessage("The store is away");
    }

    @Test
    void aWriterMayReuseTheListsAndMapsOfItsRows() {
        Schema nested = Schemas.create(List.of(new ColumnDefinition("tags", "map<string,list<int>>", true)), List.of());
        List<Integer> reused = new ArrayList<>(List.of(0));
        Iterator<Object[]> input = Stream.of(1, 2)
                .map(n -> {
                    reused.set(0, n);
                    return new Object[] {Map.of("a", reused)};
                })
                .iterator();
        Uploader both = (kind, rows, omissions) -> rows.next()[0] + " " + rows.next()[0];
        assertThat(new TableWriter(null, nested, both, scheduler).prepareAll(PartKind.ROWS, input))
                .containsExactly("{a=[1]} {a=[2]}");
    }

    private List<String> prepare(Uploader uploader, long rows) {
        Object[] reused = new Object[1];
        Iterator<Object[]> input = LongStream.range(0, rows)
                .mapToObj(n -> {
                    reused[0] = n;
                    return reused;
                })
                .iterator();
        return new TableWriter(null, SCHEMA, uploader, scheduler).prepareAll(PartKind.ROWS, input);
    }
}
