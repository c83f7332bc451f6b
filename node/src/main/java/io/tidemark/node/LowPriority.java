package io.tidemark.node;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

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
        if (SETPRIORITY == null) {
            return;
        }
        try {
            var unused = (int) SETPRIORITY.invokeExact(PRIO_PROCESS, CALLING_THREAD, NICE);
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
