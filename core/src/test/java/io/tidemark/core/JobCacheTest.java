package io.tidemark.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class JobCacheTest {
    private record Job(String name) implements Origin {}

    private record Key(Job origin) implements CacheKey {
        Key(String job) {
            this(new Job(job));
        }
    }

    @AutoClose
    private final SystemScheduler scheduler = new SystemScheduler();

    private final JobCache cache = new JobCache(scheduler, 100);

    @Test
    void tasksThatOverlapShareOneLoad() {
        String seen = cache.with(
                new Key("job"),
                () -> "first",
                outer -> cache.with(new Key("job"), () -> "second", Function.identity()));

        assertThat(seen).isEqualTo("first");
    }

    @Test
    void runningJobsShareTheSpareMemoryAndAnEndedOneGivesItUp() {
        long beside = cache.with(new Key("first"), 70, granted -> granted, first -> grantedTo("second", 70));

        assertThat(beside).isEqualTo(30);
        assertThat(grantedTo("third", 500)).isEqualTo(100);
    }

    private long grantedTo(String job, long wantedBytes) {
        return cache.with(new Key(job), wantedBytes, granted -> granted, Function.identity());
    }

    @Test
    void aFailedLoadIsTriedAgain() {
        assertThatThrownBy(() -> cache.with(
                        new Key("job"),
                        () -> {
                            throw ErrorCode.UNAVAILABLE.error("The store is away");
                        },
                        Function.identity()))
                .hasMessage("The store is away");

        assertThat(cache.<String, String>with(new Key("job"), () -> "loaded", Function.identity()))
                .isEqualTo("loaded");
    }
}
