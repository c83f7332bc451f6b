package io.tidemark.node.metrics;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What this process has cost so far. */
public final class ProcessUsage {
    private static final Path STATUS = Path.of("/proc/self/status");
    private static final Pattern PEAK_RESIDENT = Pattern.compile("VmHWM:\\s*([0-9]+) kB");

    private ProcessUsage() {}

    public static double cpuSeconds() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime() / 1e9;
    }

    public static long heapUsedBytes() {
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    /** The peak resident size, which only Linux reports; 0 elsewhere. */
    public static long peakMemoryBytes() {
        try {
            Matcher line = PEAK_RESIDENT.matcher(Files.readString(STATUS));
            return line.find() ? Long.parseLong(line.group(1)) << 10 : 0;
        } catch (IOException notLinux) {
            return 0;
        }
    }
}
