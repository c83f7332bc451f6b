package io.tidemark.client.warm;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.part.PartLoader;
import io.tidemark.format.part.PartToken;
import io.tidemark.store.MemoryStore;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class PartWarmUpTest {
    @AutoClose
    private final SystemScheduler scheduler = new SystemScheduler();

    @Test
    void reachesTheCodeOfBothLayouts() {
        MemoryStore store = new MemoryStore();
        PartLoader loader =
                new PartLoader(store, scheduler, new ParquetFiles(store, scheduler, new ReadCache(scheduler, 0)));

        assertThat(PartWarmUp.run(store, Duration.ZERO))
                .map(token -> loader.load(PartWarmUp.TABLE, PartToken.parse(token)))
                .isNotEmpty()
                .allSatisfy(part -> assertThat(part.entries()).containsOnlyKeys(1L, 2L));
    }
}
