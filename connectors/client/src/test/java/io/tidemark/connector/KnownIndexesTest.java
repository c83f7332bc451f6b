package io.tidemark.connector;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class KnownIndexesTest {
    private static final Source TABLE = Source.iceberg("id", "/t");

    @Test
    void asksOnceASecondAndGoesOnWithTheOldAnswerIfNoneComes() {
        AtomicLong nanos = new AtomicLong();
        List<CompletableFuture<Indexes>> asked = new ArrayList<>();
        KnownIndexes known = new KnownIndexes(
                source -> {
                    asked.add(new CompletableFuture<>());
                    return asked.get(asked.size() - 1);
                },
                Duration.ofHours(1),
                nanos::get);

        CompletableFuture<Indexes> first = known.of(TABLE);
        asked.get(0).complete(new Indexes(List.of(), "old"));
        assertThat(first.join().reason()).isEqualTo("old");
        assertThat(known.of(TABLE).join().reason()).isEqualTo("old");
        assertThat(asked).hasSize(1);

        nanos.addAndGet(Duration.ofSeconds(2).toNanos());
        assertThat(known.of(TABLE).join().reason()).isEqualTo("old");
        asked.get(1).complete(new Indexes(List.of(), "new"));
        assertThat(known.of(TABLE).join().reason()).isEqualTo("new");
        assertThat(asked).hasSize(2);
    }
}
