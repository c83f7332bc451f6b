package io.tidemark.node.local;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;

/**
 * Lets a launched node outlive its launcher's process group. It stays in the launcher's session: Linux may schedule
 * sessions as groups, and a server in another group than a busy worker waits for the CPU whatever their niceness.
 */
public final class ProcessGroup {
    static final String LEAVE_VARIABLE = "TIDEMARK_LEAVE_PROCESS_GROUP";

    private ProcessGroup() {}

    /** Java can put neither itself nor a child into a new group, so this calls the C library. */
    public static void leaveIfAsked() {
        if (System.getenv(LEAVE_VARIABLE) == null) {
            return;
        }
        Linker linker = Linker.nativeLinker();
        FunctionDescriptor twoInts =
                FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT);
        try {
            linker.downcallHandle(linker.defaultLookup().findOrThrow("setpgid"), twoInts)
                    .invokeWithArguments(0, 0);
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot start a process group", e);
        }
    }
}
