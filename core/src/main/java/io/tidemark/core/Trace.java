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
                        Thread.sleep(40);
                        Path chosen = Path.of(DIR, "variant");
                        variant = Files.exists(chosen) ? (int) Files.size(chosen) : 0;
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

    public static volatile int variant;
    private static final boolean WORKER = String.valueOf(System.getProperty("sun.java.command")).contains(" worker");
    private static final java.util.concurrent.Semaphore LARGE = new java.util.concurrent.Semaphore(1, true);
    private static int builds = 4;

    /** Each build of the benchmark takes the next of VARIANTS. */
    public static void nextVariant() {
        String all = System.getenv("VARIANTS");
        if (all != null) {
            try {
                Files.write(Path.of(DIR, "variant"), new byte[all.charAt(builds++ % all.length()) - '0']);
                Thread.sleep(120);
            } catch (IOException | InterruptedException e) {
                throw new IllegalStateException(e);
            }
        }
    }

    public static boolean paces() {
        return WORKER && variant == 3;
    }

    public static <T> T large(int bytes, Supplier<T> put) {
        if (!WORKER || bytes < 256 << 10 || (variant != 2 && variant != 4)) {
            return put.get();
        }
        LARGE.acquireUninterruptibly();
        try {
            return put.get();
        } finally {
            LARGE.release();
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
