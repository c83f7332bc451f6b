package io.tidemark.node.access;

import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Logs who reads which table. The first read of a kind gets its line at once, and those that follow share one with their count. */
public final class ReadLog {
    public record Read(String caller, String address, String table, String route) {}

    private final Map<Read, Long> unlogged = new ConcurrentHashMap<>();
    private final Consumer<String> log;
    private final Executor later;

    public ReadLog(Consumer<String> log, Executor later) {
        this.log = log;
        this.later = later;
    }

    public void note(Read read) {
        if (unlogged.compute(read, (_, count) -> count == null ? 0 : count + 1) == 0) {
            later.execute(() -> write(read, Objects.requireNonNull(unlogged.remove(read))));
            write(read, 1);
        }
    }

    /** Writes the counts that are waiting, for a node that stops. */
    public void flush() {
        unlogged.keySet().forEach(read -> write(read, Objects.requireNonNullElse(unlogged.replace(read, 0L), 0L)));
    }

    private void write(Read read, long count) {
        if (count > 0) {
            log.accept(read.caller + " at " + read.address + " reads table " + read.table + " through " + read.route
                    + ", requests: " + count);
        }
    }
}
