package io.tidemark.node;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.time.Duration;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;
import org.slf4j.LoggerFactory;

/**
 * As {@link HeapLead}, for a worker under the parallel collector. That moves a build's buffers into the old generation while all
 * tasks stand still, and most of such a pause is the wait for fresh pages (journal/decisions/the-pipeline-of-a-build.md).
 *
 * <p>The generation fills from its front. Linux maps the pages ahead of that, which changes no byte of them.
 */
final class PromotionLead {
    private static final Pattern OLD_GENERATION = Pattern.compile("ParOldGen[^\\[]*\\[0x(\\p{XDigit}+)");
    private static final int MADV_POPULATE_WRITE = 23;
    /** About what one collection can promote. */
    private static final long LEAD_BYTES_PER_SLOT = 64 << 20;

    private static final long LONGEST_LEAD_BYTES = 1L << 30;
    private static final long STEP_BYTES = 16 << 20;
    private static final Duration PAUSE = Duration.ofMillis(50);
    private static final int SLOTS_PER_THREAD = 4;
    private static final int MOST_THREADS = 3;

    private final long leadBytes;
    private long reachedBytes;

    /**
     * @param sharesMachine a worker that has its machine to itself maps all that {@code -Xms} asks for, since a large build fills
     *     gigabytes in seconds
     */
    PromotionLead(int slots, boolean sharesMachine) {
        this.leadBytes = sharesMachine ? Math.min(LONGEST_LEAD_BYTES, slots * LEAD_BYTES_PER_SLOT) : Long.MAX_VALUE / 2;
    }

    /** Does nothing under another collector or system. */
    static void start(int slots, boolean sharesMachine) {
        Optional<MemoryPoolMXBean> old = ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getName().equals("PS Old Gen"))
                .findFirst();
        if (old.isPresent() && System.getProperty("os.name").equals("Linux")) {
            PromotionLead lead = new PromotionLead(slots, sharesMachine);
            for (int i = 0; i < Math.clamp(slots / SLOTS_PER_THREAD, 1, MOST_THREADS); i++) {
                Thread.ofPlatform().name("heap-lead").daemon().start(() -> lead.keep(old.get()));
            }
        }
    }

    /** Where the next step begins, or -1 if the lead is long enough. It stays within what the JVM has asked the system for. */
    synchronized long nextStep(long used, long committed) {
        reachedBytes =
                Math.min(Math.max(reachedBytes, used / STEP_BYTES * STEP_BYTES), committed / STEP_BYTES * STEP_BYTES);
        if (reachedBytes + STEP_BYTES > Math.min(committed, Math.max(used, leadBytes) + leadBytes)) {
            return -1;
        }
        reachedBytes += STEP_BYTES;
        return reachedBytes - STEP_BYTES;
    }

    private void keep(MemoryPoolMXBean old) {
        LowPriority.forThisThread();
        try {
            Matcher front = OLD_GENERATION.matcher(describeHeap());
            MethodHandle madvise = linkMadvise();
            for (boolean works = front.find(); works; ) {
                MemoryUsage usage = old.getUsage();
                long step = nextStep(usage.getUsed(), usage.getCommitted());
                if (step < 0) {
                    Thread.sleep(PAUSE);
                } else {
                    long address = Long.parseUnsignedLong(front.group(1), 16) + step;
                    // Linux before 5.14 refuses, and the heap then gets its pages as it needs them.
                    works = (int) madvise.invokeExact(address, STEP_BYTES, MADV_POPULATE_WRITE) == 0;
                }
            }
        } catch (Throwable e) {
            LoggerFactory.getLogger(PromotionLead.class)
                    .warn("The heap gets memory only as it needs it: {}", e.toString());
        }
    }

    private static String describeHeap() throws JMException {
        return (String) ManagementFactory.getPlatformMBeanServer()
                .invoke(new ObjectName("com.sun.management:type=DiagnosticCommand"), "gcHeapInfo", null, null);
    }

    private static MethodHandle linkMadvise() {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow("madvise"),
                FunctionDescriptor.of(
                        ValueLayout.JAVA_INT, ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT));
    }
}
