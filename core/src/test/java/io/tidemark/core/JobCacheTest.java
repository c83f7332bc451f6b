package io.tidemark.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class JobCacheTest {
    @AutoClose
    private final SystemScheduler scheduler = new SystemScheduler();

    private final JobCache cache = new JobCache(scheduler);

    @Test
    void tasksThatOverlapShareOneLoad() {
        String seen = cache.with("job", () -> "first", outer -> cache.with("job", () -> "second", Function.identity()));

        assertThat(seen).isEqualTo("first");
    }

    @Test
    void aFailedLoadIsTriedAgain() {
        assertThatThrownBy(() -> cache.with(
                        "job",
                        () -> {
                            throw ErrorCode.UNAVAILABLE.error("The store is away");
                        },
                        Function.identity()))
                .hasMessage("The store is away");

        assertThat(cache.<String, String>with("job", () -> "loaded", Function.identity()))
                .isEqualTo("loaded");
    }
}
