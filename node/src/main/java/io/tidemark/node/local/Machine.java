package io.tidemark.node.local;

import com.sun.management.OperatingSystemMXBean;
import io.tidemark.core.ErrorCode;
import io.tidemark.node.NodeOptions;
import io.tidemark.store.Locations;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Objects;

/** Shares out a machine. Heaps take at most 60% of its memory, and the rest is for the page cache and the writers. */
record Machine(int cores, long memoryMib) {
    private static final long LEAST_HEAP_MIB = 256;
    private static final long LARGEST_SERVER_HEAP_MIB = 8192;
    private static final long WORKER_BASE_MIB = 1024;
    private static final long MIB_PER_SLOT = 1024;

    /** What one node gets. */
    record Share(int cores, long heapMib, int slots) {}

    static Machine current() {
        long memory =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return new Machine(Runtime.getRuntime().availableProcessors(), memory >> 20);
    }

    Share server(ClusterOptions options) {
        long fitting = Math.clamp(memoryMib / 4 / options.servers.count, LEAST_HEAP_MIB, LARGEST_SERVER_HEAP_MIB);
        return new Share(coresOfEach(options.servers), Objects.requireNonNullElse(options.servers.heapMib, fitting), 0);
    }

    Share worker(ClusterOptions options) {
        int ownCores = coresOfEach(options.workers);
        boolean remote = Locations.isS3Uri(options.store) || options.nodeArguments.contains("--store-delay");
        int mostSlots = NodeOptions.slotsFor(ownCores, remote, Long.MAX_VALUE);
        long wanted = WORKER_BASE_MIB + MIB_PER_SLOT * Objects.requireNonNullElse(options.slots, mostSlots);
        long fitting = Math.clamp(memoryMib * 35 / 100 / options.workers.count, LEAST_HEAP_MIB, wanted);
        long heapMib = Objects.requireNonNullElse(options.workers.heapMib, fitting);
        int slots = NodeOptions.slotsFor(ownCores, remote, heapMib << 20);
        return new Share(ownCores, heapMib, Objects.requireNonNullElse(options.slots, slots));
    }

    private int coresOfEach(ClusterOptions.Group group) {
        return Math.ceilDiv(group.cpus == null ? cores : count(group.cpus.replace('/', ',')), group.count);
    }

    private static int count(String cpus) {
        if (!cpus.matches("[0-9]{1,4}(-[0-9]{1,4})?(,[0-9]{1,4}(-[0-9]{1,4})?)*")) {
            throw ErrorCode.INVALID.error("Invalid list of CPUs '" + cpus + "': write it like 0-3,8");
        }
        return Arrays.stream(cpus.split(","))
                .map(range -> range.split("-"))
                .mapToInt(ends -> Math.max(1, Integer.parseInt(ends[ends.length - 1]) - Integer.parseInt(ends[0]) + 1))
                .sum();
    }
}
