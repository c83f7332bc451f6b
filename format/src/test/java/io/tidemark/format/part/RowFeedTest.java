package io.tidemark.format.part;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.SystemScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowFeedTest {
    @AutoClose
    private final SystemScheduler scheduler = new SystemScheduler();

    private final RowFeed feed = new RowFeed(scheduler);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 512, 513, 100_000})
    void passesEveryRowInOrder(int rows) {
        List<Object> read = new ArrayList<>();
        CompletableFuture<?> reader = scheduler.start(() -> feed.read(batch -> batch.forEach(row -> read.add(row[0]))));
        IntStream.range(0, rows).forEach(i -> feed.add(new Object[] {i}, reader));
        feed.end();
        scheduler.await(reader);
        assertThat(read).isEqualTo(IntStream.range(0, rows).boxed().toList());
    }

    @Test
    void aFailedReaderStopsEndlessRows() {
        CompletableFuture<?> reader = scheduler.start(() -> feed.read(batch -> {
            throw ErrorCode.TOO_LARGE.error("Too many keys");
        }));
        assertThatThrownBy(() -> IntStream.iterate(0, i -> i + 1).forEach(i -> feed.add(new Object[] {i}, reader)))
                .hasMessage("Too many keys");
    }

    @Test
    void aFailedWriterFreesTheReader() {
        CompletableFuture<?> reader = scheduler.start(() -> feed.read(batch -> {}));
        IntStream.range(0, 1000).forEach(i -> feed.add(new Object[] {i}, reader));
        feed.close();
        assertThatThrownBy(() -> scheduler.await(reader)).isInstanceOf(CancellationException.class);
    }
}
