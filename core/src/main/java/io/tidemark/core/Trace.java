package io.tidemark.core;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;

/** A throw-away trace for bench/scripts/waits.py. Each process writes its spans into the folder TIDEMARK_TRACE. */
@SuppressWarnings("all")
public final class Trace {
    private static final String DIR = System.getenv("TIDEMARK_TRACE");
    private static final Queue<String> LINES = new ConcurrentLinkedQueue<>();
    private static final java.lang.management.ThreadMXBean THREADS = java.lang.management.ManagementFactory.getThreadMXBean();

    static {
        if (DIR != null) {
            String command = System.getProperty("sun.java.command");
            String role = command.contains(" bench ") ? "bench" : command.contains(" worker") ? "worker" : "server";
            Path file = Path.of(DIR, role + "." + ProcessHandle.current().pid() + ".tsv");
            Thread flusher = new Thread(() -> {
                try {
                    while (true) {
                        Thread.sleep(250);
                        List<String> lines = new ArrayList<>();
                        for (String line = LINES.poll(); line != null; line = LINES.poll()) {
                            lines.add(line);
                        }
                        Files.write(file, lines, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
                    }
                } catch (IOException | InterruptedException e) {
                    throw new IllegalStateException(e);
                }
            });
            flusher.setDaemon(true);
            flusher.start();
        }
    }

    private Trace() {}

    public static void note(String kind, String detail, long start, long a, long b) {
        if (DIR != null) {
            LINES.add(start + "\t" + System.nanoTime() + "\t" + Thread.currentThread().getId() + "\t" + kind + "\t" + detail + "\t" + a + "\t" + b);
        }
    }

    /** With the thread's time on a core, and in line for one. */
    public static <T> T span(String kind, String detail, Supplier<T> work) {
        if (DIR == null) {
            return work.get();
        }
        long start = System.nanoTime(), cpu = THREADS.getCurrentThreadCpuTime(), queued = queued();
        try {
            return work.get();
        } finally {
            note(kind, detail, start, THREADS.getCurrentThreadCpuTime() - cpu, queued() - queued);
        }
    }

    private static long queued() {
        try {
            return Long.parseLong(Files.readString(Path.of("/proc/thread-self/schedstat")).split(" ")[1]);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
