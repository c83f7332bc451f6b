package io.tidemark.node;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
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
        lower(CALLING_THREAD);
    }

    /** Nothing waits for the optimizing compiler. The collector keeps its priority, since it stops the heartbeats too. */
    static void forTheCompiler() {
        ofEachThread("comm").forEach((thread, name) -> {
            if (name.startsWith("C2 Compiler")) {
                lower(thread);
            }
        });
    }

    /** One of the files that Linux has for each thread of this process, by the thread's id. Empty on other systems. */
    static Map<Integer, String> ofEachThread(String file) {
        Map<Integer, String> contents = new HashMap<>();
        for (File thread : Objects.requireNonNullElse(new File("/proc/self/task").listFiles(), new File[0])) {
            try {
                contents.put(
                        Integer.parseInt(thread.getName()),
                        Files.readString(thread.toPath().resolve(file), StandardCharsets.ISO_8859_1));
            } catch (IOException ended) {
                // The thread has ended, or this kernel keeps no such file.
            }
        }
        return contents;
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
