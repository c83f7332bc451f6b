package io.tidemark.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * Gets memory from the system before a growing heap needs it. ZGC gets it only as a thread allocates, while the other
 * threads wait, and a virtual machine can take seconds over what one takeover needs. Touching the whole heap at the start
 * would hold up every restart instead (journal/bugs/a-growing-heap-stopped-the-server.md).
 *
 * <p>On Linux ZGC's heap is a file in memory, which it fills from the front. Reading a page of it is enough to get that page.
 */
final class HeapLead {
    private static final long LONGEST_LEAD_BYTES = 2L << 30;
    private static final String SOFT_LIMIT = "SoftMaxHeapSize";
    private static final long STEP_BYTES = 16 << 20;
    private static final Duration PAUSE = Duration.ofMillis(50);

    /** One gets about 200 MB a second from a slow host, which is less than a busy server's heap can grow. */
    private static final int THREADS = 3;

    private final long heapBytes;
    private long committedBytes;
    private long reachedBytes;

    HeapLead(long heapBytes) {
        this.heapBytes = heapBytes;
    }

    /** Does nothing under another collector or system. */
    static void start() {
        heapFile().ifPresent(file -> {
            collectInGoodTime();
            HeapLead lead = new HeapLead(Runtime.getRuntime().maxMemory());
            for (int i = 0; i < THREADS; i++) {
                Thread.ofPlatform().name("heap-lead").daemon().start(() -> lead.keep(file));
            }
        });
    }

    /** Left alone, ZGC begins when nine tenths are full, and a burst of requests then stops every thread. */
    private static void collectInGoodTime() {
        HotSpotDiagnosticMXBean jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        long heapBytes = Runtime.getRuntime().maxMemory();
        if (Long.parseLong(jvm.getVMOption(SOFT_LIMIT).getValue()) >= heapBytes) {
            jvm.setVMOption(SOFT_LIMIT, Long.toString(heapBytes / 4 * 3));
        }
    }

    /** Where the next step begins, or -1 if the lead is long enough. A heap that is hardly used gets hardly any. */
    synchronized long nextStep(long used, long committed) {
        // What the collector has given back must be got again.
        reachedBytes = committed < committedBytes ? committed : Math.max(committed, reachedBytes);
        committedBytes = committed;
        if (reachedBytes >= Math.min(heapBytes, used + Math.min(2 * used, LONGEST_LEAD_BYTES))) {
            return -1;
        }
        reachedBytes += STEP_BYTES;
        return reachedBytes - STEP_BYTES;
    }

    private void keep(Path file) {
        Runtime runtime = Runtime.getRuntime();
        try (FileChannel heap = FileChannel.open(file)) {
            while (true) {
                long committed = runtime.totalMemory();
                long start = nextStep(committed - runtime.freeMemory(), committed);
                if (start < 0) {
                    Thread.sleep(PAUSE);
                    continue;
                }
                try (Arena mapping = Arena.ofConfined()) {
                    heap.map(FileChannel.MapMode.READ_ONLY, start, Math.min(STEP_BYTES, heapBytes - start), mapping)
                            .load();
                }
            }
        } catch (IOException | InterruptedException | InternalError e) {
            // A page that the system refuses shows as an InternalError.
            LoggerFactory.getLogger(HeapLead.class).warn("The heap gets memory only as it needs it: {}", e.toString());
        }
    }

    private static Optional<Path> heapFile() {
        try (Stream<Path> open = Files.list(Path.of("/proc/self/fd"))) {
            return open.filter(HeapLead::isHeap).findFirst();
        } catch (IOException notLinux) {
            return Optional.empty();
        }
    }

    private static boolean isHeap(Path descriptor) {
        try {
            return Files.readSymbolicLink(descriptor).toString().startsWith("/memfd:java_heap ");
        } catch (IOException closed) {
            return false;
        }
    }
}
