package io.tidemark.engine.rpc;

import io.tidemark.core.Envelope;
import io.tidemark.store.ObjectStore;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;

/** The servers' addresses, kept in the store so that a worker needs nothing else to join. */
public final class ServerDirectory {
    private static final String FOLDER = "nodes/";

    private final ObjectStore store;

    public ServerDirectory(ObjectStore store) {
        this.store = store;
    }

    /** The name is the whole entry, so one listing finds every server. */
    public void add(String url) {
        store.putIfAbsent(location(url), new Envelope("TMND", 1).seal(new byte[0]));
    }

    public void remove(String url) {
        store.delete(List.of(location(url)));
    }

    /** Includes servers that have died without leaving, until another has missed them for a while. */
    public List<String> urls() {
        return store.list(FOLDER, Integer.MAX_VALUE).stream()
                .map(entry -> new String(
                        HexFormat.of().parseHex(entry.location().substring(FOLDER.length())), StandardCharsets.UTF_8))
                .toList();
    }

    private static String location(String url) {
        return FOLDER + HexFormat.of().formatHex(url.getBytes(StandardCharsets.UTF_8));
    }
}
