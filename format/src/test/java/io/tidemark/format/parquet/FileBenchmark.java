package io.tidemark.format.parquet;

import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.core.SystemScheduler;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.store.FolderStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.store.wrapper.NearStore;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;

/** What importing, indexing and fetching cost on the given files of the benchmark's table. docs/performance/build.md runs it. */
public final class FileBenchmark {
    private static final int CACHE_BYTES = 256 << 20;

    private final AtomicLong bytes = new AtomicLong();
    private final AtomicLong requests = new AtomicLong();
    private final Scheduler scheduler;
    private final ObjectStore store;
    private final String name;

    private FileBenchmark(Scheduler scheduler, Path file) {
        this.scheduler = scheduler;
        this.name = file.getFileName().toString();
        this.store = new ForwardingStore(new NearStore(new FolderStore(file.getParent()))) {
            @Override
            public void read(Slice slice, String etag, byte[] target, int targetOffset) {
                bytes.addAndGet(slice.length());
                requests.incrementAndGet();
                super.read(slice, etag, target, targetOffset);
            }
        };
    }

    public static void main(String[] files) {
        try (SystemScheduler scheduler = new SystemScheduler()) {
            for (String file : files) {
                System.out.println(file);
                new FileBenchmark(scheduler, Path.of(file).toAbsolutePath()).run();
            }
        }
    }

    private void run() {
        ParquetFiles warm = withEmptyCache();
        Schema schema = Schemas.create(warm.columnsOf(name), List.of());
        ParquetSource source = warm.inspect(name, schema);
        measure("import", 5, () -> warm.inspect(name, schema));
        for (Column key : List.of(schema.columns().get(0), schema.columns().get(2))) {
            measure(key.name(), 5, () -> warm.open(source).readKeys(List.of(key), batch -> {}));
        }
        Random random = new Random(1);
        measure(
                "row, first",
                21,
                () -> withEmptyCache().fetch(source, schema.columns(), new int[] {random.nextInt(source.rows())}));
        int[] spread = random.ints(20, 0, source.rows()).sorted().toArray();
        warm.fetch(source, schema.columns(), spread);
        measure(
                "row, again",
                41,
                () -> warm.fetch(source, schema.columns(), new int[] {spread[random.nextInt(spread.length)]}));
    }

    private ParquetFiles withEmptyCache() {
        return new ParquetFiles(store, scheduler, new ReadCache(scheduler, CACHE_BYTES));
    }

    private void measure(String what, int repeats, Runnable work) {
        bytes.set(0);
        requests.set(0);
        double[] millis = new double[repeats];
        for (int i = 0; i < repeats; i++) {
            long start = System.nanoTime();
            work.run();
            millis[i] = (System.nanoTime() - start) / 1e6;
        }
        Arrays.sort(millis);
        System.out.printf(
                "  %-18s %7.1f ms %7.2f MB %4d reads%n",
                what, millis[repeats / 2], bytes.get() / 1e6 / repeats, requests.get() / repeats);
    }
}
