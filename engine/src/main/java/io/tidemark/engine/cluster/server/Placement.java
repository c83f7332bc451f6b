package io.tidemark.engine.cluster.server;

import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Orders the live servers for each table by rendezvous hashing, so servers agree without talking, and one that comes or
 * goes moves only its own share. The first is the table's home, and the second stands by.
 */
record Placement(String url, Membership membership) {
    private static final int KEEPERS = 2;

    String homeOf(String tableId) {
        return order(tableId).getFirst();
    }

    boolean isHome(String tableId) {
        return homeOf(tableId).equals(url);
    }

    /** Whether this server follows the table while it is awake, so that a takeover need not load it first. */
    boolean keeps(String tableId) {
        return order(tableId).indexOf(url) < KEEPERS;
    }

    private List<String> order(String tableId) {
        return Stream.concat(Stream.of(url), membership.liveServers().stream())
                .distinct()
                .sorted(Comparator.comparing(
                        server -> UUID.nameUUIDFromBytes((tableId + " " + server).getBytes(StandardCharsets.UTF_8))))
                .toList();
    }
}
