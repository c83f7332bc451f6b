package io.tidemark.engine.cluster.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.NoRoomException;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.store.MemoryStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class OneAtATimeTest {
    @Test
    void aTaskWhoseFilesCrowdEachOtherOutReadsThemInTurn() {
        try (SystemScheduler scheduler = new SystemScheduler()) {
            NodeContext node = new NodeContext(
                    scheduler,
                    new MemoryStore(),
                    new ReadCache(scheduler, 0),
                    (_, _, _) -> new byte[0],
                    new SimpleMeterRegistry(),
                    Settings.DEFAULT);
            Semaphore room = new Semaphore(1);
            List<Integer> files = List.of(1, 2, 3);

            List<Integer> read = OneAtATime.ifCrowded(
                    node,
                    context -> context.scheduler().map(files, 8, file -> {
                        if (!room.tryAcquire()) {
                            throw new NoRoomException(ErrorCode.UNAVAILABLE, "Another file has the memory");
                        }
                        scheduler.sleep(Duration.ofMillis(200));
                        room.release();
                        return file;
                    }));

            assertThat(read).isEqualTo(files);
        }
    }
}
