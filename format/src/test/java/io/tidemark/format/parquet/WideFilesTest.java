package io.tidemark.format.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.tidemark.core.HeapGate;
import io.tidemark.core.ReadCache;
import io.tidemark.format.schema.Schema;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.ForwardingStore;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Collections;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WideFilesTest {
    private static final int COLUMNS = 1000;

    private final Fixture fixture = new Fixture();
    private final Schema schema = Fixture.schema(
            IntStream.range(0, COLUMNS).mapToObj(i -> "c" + i + " long").toArray(String[]::new));
    private final Random random = new Random(1);
    private final ParquetSource source = fixture.write(
            "file",
            schema.columns(),
            Stream.generate(() -> random.longs(COLUMNS).boxed().toArray())
                    .limit(100)
                    .toList());

    @Test
    void aSmallFileIsCheckedInAFewRequests() {
        AtomicInteger reads = new AtomicInteger();

        ParquetSource checked = filesWith(reads::incrementAndGet).inspect("file", schema);

        assertThat(checked.rows()).isEqualTo(100);
        assertThat(reads).hasValueLessThan(5);
    }

    @Test
    void aWriterTakesLittleForEachColumnAndKnowsHowMuch() {
        ThreadMXBean thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        Object[] zeros = Collections.nCopies(COLUMNS, 0L).toArray();
        ParquetWriter writer = new ParquetWriter(schema.columns(), OutputStream.nullOutputStream());
        long before = thread.getCurrentThreadAllocatedBytes();

        for (int row = 0; row < 5000; row++) {
            writer.write(zeros);
        }

        // Arrays that double have left as much again behind.
        long allocated = thread.getCurrentThreadAllocatedBytes() - before;
        assertThat(allocated / COLUMNS).isLessThan(110 << 10);
        assertThat(writer.memoryBytes()).isBetween(allocated * 2 / 5, allocated * 3 / 5);
    }

    @Test
    void aStoreThatHangsHoldsUpNoOtherFooter() {
        CompletableFuture<Boolean> asked = new CompletableFuture<>();
        CompletableFuture<Boolean> back = new CompletableFuture<>();
        ParquetFiles hanging = filesWith(() -> {
            asked.complete(true);
            back.join();
        });
        // It claims the whole share, whatever the heap.
        ParquetSource huge = new ParquetSource(
                "file",
                Integer.MAX_VALUE,
                source.etag(),
                (int) (HeapGate.CAPACITY / 32),
                0,
                100,
                source.binding(),
                null);
        try {
            Fixture.SCHEDULER.start(() -> hanging.open(huge));
            asked.join();

            assertThat(CompletableFuture.supplyAsync(
                            () -> Fixture.scan(fixture.withEmptyCache().open(source), schema.columns())))
                    .succeedsWithin(Duration.ofMinutes(1))
                    .satisfies(rows -> assertThat(rows).hasSize(100));
        } finally {
            back.complete(true);
        }
    }

    private ParquetFiles filesWith(Runnable beforeEachRead) {
        ObjectStore store = new ForwardingStore(fixture.store) {
            @Override
            public void read(Slice slice, String etag, byte[] target, int targetOffset) {
                beforeEachRead.run();
                super.read(slice, etag, target, targetOffset);
            }
        };
        return new ParquetFiles(store, Fixture.SCHEDULER, new ReadCache(Fixture.SCHEDULER, 1 << 20));
    }
}
