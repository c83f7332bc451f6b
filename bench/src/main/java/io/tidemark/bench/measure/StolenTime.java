package io.tidemark.bench.measure;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The time for which this virtual machine's cores were ready to run while their host ran something else. */
public final class StolenTime {
    /** Linux counts user, nice, system, idle, iowait, irq, softirq and steal, in that order. */
    private static final int COUNTERS = 8;

    private record Ticks(long all, long stolen) {}

    private long all;
    private long stolen;

    /** Adds the time that the work takes. */
    public <T> T during(Supplier<T> work) {
        Ticks before = read();
        T result = work.get();
        Ticks after = read();
        all += after.all() - before.all();
        stolen += after.stolen() - before.stolen();
        return result;
    }

    /** Of all the cores' time. Null if the system does not tell. */
    public @Nullable Double percent() {
        return all == 0 ? null : 100.0 * stolen / all;
    }

    private static Ticks read() {
        try (Stream<String> lines = Files.lines(Path.of("/proc/stat"))) {
            long[] ticks = Stream.of(lines.findFirst().orElseThrow().split(" +"))
                    .skip(1)
                    .limit(COUNTERS)
                    .mapToLong(Long::parseLong)
                    .toArray();
            return new Ticks(Arrays.stream(ticks).sum(), ticks[COUNTERS - 1]);
        } catch (IOException notLinux) {
            return new Ticks(0, 0);
        }
    }
}
