package io.tidemark.engine.cluster.rpc;

import io.tidemark.core.Envelope;
import io.tidemark.core.Scheduler;
import io.tidemark.store.ObjectStore;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/** The servers' addresses, kept in the store so that a worker needs nothing else to join. */
public final class ServerDirectory {
    private static final String FOLDER = "nodes/";
    private static final String TEST = "/test/";
    /** Longer than a node waits for an older server to list one. */
    private static final Duration TEST_ENTRY_LIFE = Duration.ofSeconds(12);

    private final ObjectStore store;

    public ServerDirectory(ObjectStore store) {
        this.store = store;
    }

    /** An entry that only older releases take for a server, and at which they find none. */
    public static String testEntry(String url, String uniqueName) {
        return url + TEST + uniqueName;
    }

    /** The name is the whole entry, so one listing finds every server. */
    public void add(String url) {
        store.putIfAbsent(location(url), new Envelope("TMND", 1).seal(new byte[0]));
    }

    public void remove(String url) {
        store.delete(List.of(location(url)));
    }

    /** Includes servers that died without leaving. */
    public List<String> urls() {
        return entries().filter(url -> !url.contains(TEST)).toList();
    }

    /** Removes the test entries of nodes that died while they met an older server. */
    public void sweepTestEntries(Scheduler scheduler) {
        entries()
                .filter(entry -> entry.contains(TEST))
                .forEach(entry -> scheduler.after(TEST_ENTRY_LIFE, () -> remove(entry)));
    }

    private Stream<String> entries() {
        return store.list(FOLDER, Integer.MAX_VALUE).stream()
                .map(entry -> new String(
                        HexFormat.of().parseHex(entry.location().substring(FOLDER.length())), StandardCharsets.UTF_8));
    }

    private static String location(String url) {
        return FOLDER + HexFormat.of().formatHex(url.getBytes(StandardCharsets.UTF_8));
    }
}
