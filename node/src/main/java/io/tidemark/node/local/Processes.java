package io.tidemark.node.local;

import io.tidemark.core.ErrorCode;
import io.tidemark.store.PrivateFiles;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;

/**
 * Starts and stops nodes' processes. A node is known by a marker in its command line, never by a recorded pid, which
 * may have passed to another program, or be stale because someone restarted the node by hand.
 */
final class Processes {
    private static final Duration GRACE = Duration.ofSeconds(10);
    private static final Duration POLL = Duration.ofMillis(20);

    private Processes() {}

    /** Goes first among the JVM's options, because the system reports only the start of a long command line. */
    static String marker(String nodeDir) {
        return "-Dtidemark.node=" + nodeDir;
    }

    /** The process outlives the terminal and the caller's process group. */
    static Process start(LocalNode node, Map<String, String> environment, Path log) throws IOException {
        List<String> command = new ArrayList<>(node.command());
        command.addFirst("nohup");
        PrivateFiles.createFolders(Objects.requireNonNull(log.getParent()));
        PrivateFiles.createFolders(Path.of(node.dir()));
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()));
        builder.environment().putAll(environment);
        builder.environment().put(ProcessGroup.LEAVE_VARIABLE, "true");
        return builder.start();
    }

    static List<ProcessHandle> find(List<LocalNode> nodes) {
        return ProcessHandle.allProcesses()
                .filter(process -> isOneOf(nodes, process))
                .toList();
    }

    /** Asks first, and kills what does not stop. */
    static void stop(List<LocalNode> nodes) {
        List<ProcessHandle> running = find(nodes);
        running.forEach(ProcessHandle::destroy);
        if (!awaitExit(nodes, running)) {
            kill(nodes);
        }
    }

    static void kill(List<LocalNode> nodes) {
        List<ProcessHandle> running = find(nodes);
        running.forEach(ProcessHandle::destroyForcibly);
        if (!awaitExit(nodes, running)) {
            throw ErrorCode.UNAVAILABLE.error("Cannot stop the processes " + find(nodes));
        }
    }

    static void pause() {
        LockSupport.parkNanos(POLL.toNanos());
    }

    // A dead process that nobody has reaped still counts as alive, but has no command line.
    private static boolean awaitExit(List<LocalNode> nodes, List<ProcessHandle> processes) {
        long deadline = System.nanoTime() + GRACE.toNanos();
        while (processes.stream().anyMatch(process -> isOneOf(nodes, process))) {
            if (System.nanoTime() - deadline > 0) {
                return false;
            }
            pause();
        }
        return true;
    }

    private static boolean isOneOf(List<LocalNode> nodes, ProcessHandle process) {
        ProcessHandle.Info info = process.info();
        String line = info.commandLine().orElse("");
        return info.command().orElse("").contains("/bin/java")
                && nodes.stream().anyMatch(node -> line.contains("java " + marker(node.dir()) + " -Xmx"));
    }
}
