package io.tidemark.node;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Lowers the priority of single threads, which only Linux can do. A worker's heartbeats keep theirs. */
final class LowPriority {
    private static final int NICE = 10;
    private static final int PRIO_PROCESS = 0;
    private static final int CALLING_THREAD = 0;
    private static final @Nullable MethodHandle SETPRIORITY =
            System.getProperty("os.name").equals("Linux") ? link("setpriority") : null;

    private LowPriority() {}

    /** It cannot be undone. A thread whose priority is lower already is refused, and stays as it is. */
    static void forThisThread() {
        lower(CALLING_THREAD);
    }

    /** Before the program has made any thread, the others are the runtime's: its collector and its compilers, and those make the later ones. */
    static void forOtherThreads() {
        if (SETPRIORITY == null) {
            return;
        }
        try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
            Path own = Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName();
            threads.map(Path::getFileName)
                    .filter(id -> !id.equals(own))
                    .forEach(id -> lower(Integer.parseInt(id.toString())));
        } catch (IOException e) {
            LoggerFactory.getLogger(LowPriority.class)
                    .warn("The runtime's threads keep their priority: {}", e.toString());
        }
    }

    private static void lower(int thread) {
        if (SETPRIORITY == null) {
            return;
        }
        try {
            var unused = (int) SETPRIORITY.invokeExact(PRIO_PROCESS, thread, NICE);
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot lower a thread's priority", e);
        }
    }

    private static MethodHandle link(String function) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(function),
                FunctionDescriptor.of(
                        ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));
    }
}
