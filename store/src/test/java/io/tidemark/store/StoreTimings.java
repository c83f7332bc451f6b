package io.tidemark.store;

import io.tidemark.minio.MinioServer;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Times single calls on the folder store and on MinIO, below the empty folder that is its argument. */
public final class StoreTimings {
    private StoreTimings() {}

    public static void main(String[] arguments) {
        Path folder = Path.of(arguments[0]);
        time("folder", new FolderStore(folder.resolve("folder")), 50_000, () -> Duration.ZERO);
        try (MinioServer minio = MinioServer.start(folder.resolve("minio"));
                ObjectStore store = Stores.openPlain(minio.createBucket("timings"))) {
            ProcessHandle server = ProcessHandle.of(minio.pid()).orElseThrow();
            time("minio", store, 3000, () -> server.info().totalCpuDuration().orElseThrow());
        }
    }

    private static void time(String name, ObjectStore store, int reads, Supplier<Duration> serverCpu) {
        byte[] small = new byte[4096];
        byte[] bulk = new byte[16 << 20];
        new Random(1).nextBytes(bulk);
        store.put("tables/t/read", bulk);
        System.out.println(name + ": p50 us, p99 us, caller's CPU us, server's CPU us");
        report("stat of an absent key", reads, serverCpu, i -> store.stat("log/t/absent"));
        report("16 KiB read", reads, serverCpu, i -> store.read(new Slice("tables/t/read", i % 1000 * 16384L, 16384)));
        report("4 KiB putIfAbsent", 300, serverCpu, i -> store.putIfAbsent("log/t/" + i, small));
        report("16 MiB put", 20, serverCpu, i -> store.put("tables/t/put" + i, bulk));
        report("16 MiB putIfAbsent", 20, serverCpu, i -> store.putIfAbsent("tables/t/create" + i, bulk));
    }

    private static void report(String name, int calls, Supplier<Duration> serverCpu, IntConsumer call) {
        IntStream.range(calls, 2 * calls).forEach(call);
        long[] nanos = new long[calls];
        Duration serverStart = serverCpu.get();
        long cpuStart = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        for (int i = 0; i < calls; i++) {
            long start = System.nanoTime();
            call.accept(i);
            nanos[i] = System.nanoTime() - start;
        }
        long cpu = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - cpuStart;
        Arrays.sort(nanos);
        System.out.printf(
                "  %-22s %8d %8d %8d %8d%n",
                name,
                nanos[calls / 2] / 1000,
                nanos[calls * 99 / 100] / 1000,
                cpu / calls / 1000,
                serverCpu.get().minus(serverStart).toNanos() / calls / 1000);
    }
}
