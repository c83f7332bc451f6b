package io.tidemark.iceberg.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.SystemScheduler;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.timeline.state.TableState;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SharedLoadsTest {
    private final SystemScheduler scheduler = new SystemScheduler();
    private final SharedLoads loads = new SharedLoads(scheduler);

    @AfterEach
    void close() {
        scheduler.close();
    }

    @Test
    void everyCallerSeesItsOwnWriteAndLoadsNeverOverlap() {
        AtomicLong commits = new AtomicLong();
        AtomicInteger running = new AtomicInteger();
        scheduler.map(IntStream.range(0, 2_000).boxed().toList(), 16, _ -> {
            long own = commits.incrementAndGet();
            TableLoader.Loaded loaded = loads.load("t", _ -> {
                assertThat(running.incrementAndGet()).isOne();
                long seen = commits.get();
                Thread.yield();
                running.decrementAndGet();
                return loadedAt(String.valueOf(seen));
            });
            return assertThat(Long.parseLong(loaded.location())).isGreaterThanOrEqualTo(own);
        });
    }

    @Test
    void aFailureDoesNotOutliveItsLoad() {
        assertThatThrownBy(() -> loads.load("t", _ -> {
                    throw ErrorCode.UNAVAILABLE.error("away");
                }))
                .hasMessage("away");
        assertThat(loads.load("t", queued -> loadedAt("queued " + queued)).location())
                .isEqualTo("queued false");
    }

    private static TableLoader.Loaded loadedAt(String location) {
        return new TableLoader.Loaded(TableState.UNBORN.header(), location, Json.object());
    }
}
