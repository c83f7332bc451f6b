package io.tidemark.node;

import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Transport;
import io.tidemark.engine.rpc.Message;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the servers which of this machine's workers ran out of memory, since to them that looks like any other death. No Java code
 * need run after such an error. So each worker leaves its name in a file, the JVM renames that file, and the next worker reports it.
 */
public final class ExitNotes implements AutoCloseable {
    /** {@code bin/tidemark} has it too. */
    public static final String JVM_OPTION = "-XX:OnOutOfMemoryError="
            + "cd \"${TMPDIR:-/tmp}\" && mv tidemark-%p.worker tidemark-%p.exhausted 2>/dev/null";

    private static final Logger LOG = LoggerFactory.getLogger(ExitNotes.class);
    private static final Pattern NOTE = Pattern.compile("tidemark-([0-9]{1,18})\\.(worker|exhausted)");
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration BETWEEN_ASKINGS = Duration.ofSeconds(1);
    private static final int MOST_ASKINGS = 30;

    /** From its worker's start. Until then a worker of another cluster may come for it. */
    private static final Duration KEPT = Duration.ofHours(1);

    private final Path folder;
    private final Path own;
    private final Scheduler scheduler;
    private final Transport transport;
    private final Supplier<List<String>> servers;

    ExitNotes(Scheduler scheduler, Transport transport, Supplier<List<String>> servers) {
        String temporary = System.getenv("TMPDIR");
        this.folder = Path.of(temporary == null || temporary.isEmpty() ? "/tmp" : temporary);
        this.own = folder.resolve("tidemark-" + ProcessHandle.current().pid() + ".worker");
        this.scheduler = scheduler;
        this.transport = transport;
        this.servers = servers;
    }

    /** A folder that cannot be written costs only the reports. */
    void begin(String worker) {
        try {
            Files.deleteIfExists(own);
            Files.writeString(own, worker, StandardOpenOption.CREATE_NEW);
            scheduler.start(this::reportAll);
        } catch (IOException e) {
            LOG.debug("Cannot leave this worker's name in {}: {}", folder, e.toString());
        }
    }

    @Override
    public void close() {
        remove(own);
    }

    private void reportAll() {
        List<Path> exhausted = new ArrayList<>();
        try (DirectoryStream<Path> notes = Files.newDirectoryStream(folder, "tidemark-*")) {
            for (Path note : notes) {
                Matcher name = NOTE.matcher(note.getFileName().toString());
                if (name.matches() && !note.equals(own) && !isAnotherProcess(Long.parseLong(name.group(1)))) {
                    if (name.group(2).equals("exhausted")) {
                        exhausted.add(note);
                    } else {
                        remove(note);
                    }
                }
            }
        } catch (IOException e) {
            LOG.debug("Cannot list {}: {}", folder, e.toString());
        }
        scheduler.map(exhausted, exhausted.size(), this::report);
    }

    /** In a container every life has the same number. */
    private static boolean isAnotherProcess(long pid) {
        return pid != ProcessHandle.current().pid() && ProcessHandle.of(pid).isPresent();
    }

    /** A server sees only its own tasks, so the death counts only once no other has a task that may have caused it. */
    private boolean report(Path note) {
        try {
            String worker = Files.readString(note);
            for (int asked = 0; asked < MOST_ASKINGS; asked++) {
                List<String> concerned = servers.get().stream()
                        .filter(url -> tell(url, new Message.RanOutOfMemory(worker, false)))
                        .toList();
                if (concerned.isEmpty()) {
                    return scheduler.nowMillis()
                                            - Files.getLastModifiedTime(note).toMillis()
                                    > KEPT.toMillis()
                            && remove(note);
                }
                if (concerned.size() == 1 && tell(concerned.getFirst(), new Message.RanOutOfMemory(worker, true))) {
                    return remove(note);
                }
                scheduler.sleep(BETWEEN_ASKINGS);
            }
        } catch (IOException | TidemarkException e) {
            LOG.debug("Cannot report {}: {}", note, e.toString());
        }
        return false;
    }

    /** A server of an earlier release does not know the message. */
    private boolean tell(String url, Message message) {
        try {
            return message.send(transport, url, CALL_TIMEOUT, Boolean.class);
        } catch (TidemarkException unheard) {
            return false;
        }
    }

    private static boolean remove(Path note) {
        try {
            return Files.deleteIfExists(note);
        } catch (IOException anotherUsers) {
            return false;
        }
    }
}
