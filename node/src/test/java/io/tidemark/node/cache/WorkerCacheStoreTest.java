package io.tidemark.node.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.core.SystemScheduler;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.Slice;
import io.tidemark.store.cache.DiskCache;
import io.tidemark.store.wrapper.CountingStore;
import io.tidemark.store.wrapper.RequestKind;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkerCacheStoreTest {
    @Test
    void pagesThatAreWantedAgainAndAgainComeFromTheDisk(@TempDir Path folder) {
        byte[] contents = new byte[10_000];
        new SplittableRandom(1).nextBytes(contents);
        CountingStore distant = new CountingStore(new MemoryStore());
        distant.put("tables/t/file", contents);
        Slice whole = new Slice("tables/t/file", 0, contents.length);
        try (SystemScheduler scheduler = new SystemScheduler();
                DiskCache disk = new DiskCache(folder, 64 << 20, distant, scheduler)) {
            WorkerCacheStore store = new WorkerCacheStore(distant, disk);

            await().atMost(Duration.ofMinutes(1)).until(() -> {
                long before = distant.count(RequestKind.READ).requests();
                assertThat(store.readPart(whole, null, 100, 50, scheduler))
                        .isEqualTo(Arrays.copyOfRange(contents, 100, 150));
                return distant.count(RequestKind.READ).requests() == before;
            });
        }
    }
}
