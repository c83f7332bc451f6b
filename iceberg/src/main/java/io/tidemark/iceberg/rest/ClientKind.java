package io.tidemark.iceberg.rest;

import io.tidemark.iceberg.read.Audience;
import io.tidemark.iceberg.read.Audience.History;
import io.tidemark.iceberg.read.Audience.Manifests;
import io.tidemark.iceberg.read.Dialect;
import java.util.Arrays;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** How a client finds the files to read. */
enum ClientKind {
    /** A release that is known to let the server plan, though an engine around it may still read manifests. */
    PLANNING,
    /** As {@link #PLANNING}, but it asked for the table's own files, and never for copies of rows. */
    FILES,
    /** As {@link #PLANNING}, and it said that it can read copies of rows. */
    COPIES,
    /** It reads manifests, unless it is a PyIceberg that does not say so. */
    UNKNOWN,
    /** It said that it only writes. */
    WRITER,
    /** It asked for manifests, and is not offered planning. */
    MANIFESTS,
    /** As {@link #MANIFESTS}, with a long history. */
    STREAMS,
    /** As {@link #MANIFESTS}, and it said that it needs no guards against other clients' faults. */
    PLAIN;

    /** Why a client asks for a table's metadata. */
    enum Occasion {
        /** To begin to use the table, as every query does. */
        OPEN,
        /** To bring an open one up to date, as writers and streaming readers do. */
        REFRESH,
        /** It has created the table, or changed something other than its rows. */
        CHANGE,
        APPEND;

        boolean followsACommit() {
            return this == CHANGE || this == APPEND;
        }

        /** Iceberg Java says which snapshots it wants only when it opens a table. */
        static Occasion ofLoad(Map<String, String> query) {
            return query.containsKey("snapshots") ? OPEN : REFRESH;
        }
    }

    /** By the word with which a client says so in its {@link Warehouse}. */
    static final Map<String, ClientKind> WAREHOUSES = Map.of(
            "files",
            FILES,
            "copies",
            COPIES,
            "manifests",
            MANIFESTS,
            "streams",
            STREAMS,
            "writers",
            WRITER,
            "plain",
            PLAIN);

    private static final String VERSION_HEADER = "x-client-version";
    private static final String JAVA = "Apache Iceberg";
    private static final String PYTHON = "PyIceberg";
    private static final Pattern VERSION = Pattern.compile("(" + JAVA + "|" + PYTHON + ") ([0-9]{1,4})\\.([0-9]{1,4})");

    /** What a table's configuration says. Iceberg Java goes by that, and PyIceberg up to 0.12 by its catalog's. */
    boolean plansOnServer() {
        return this == PLANNING || this == FILES || this == COPIES || this == WRITER;
    }

    /** For the catalog's configuration. */
    Map<String, String> planningOptions(Dialect dialect) {
        return dialect.mayBePython() && this != PLAIN
                ? Map.of("rest-scan-planning-enabled", "true", "scan-planning-mode", "server")
                : Map.of("rest-scan-planning-enabled", String.valueOf(plansOnServer()));
    }

    /** @param byRelease what it would be if it had named no warehouse */
    Audience audience(Dialect dialect, Occasion occasion, ClientKind byRelease) {
        Manifests manifests = switch (this) {
            // Trino sends its library's version, and then plans from the manifests of the table that it has opened.
            case PLANNING, FILES, COPIES ->
                occasion == Occasion.OPEN ? Manifests.WHERE_AFFORDABLE : Manifests.OF_SMALL_TABLES;
            case WRITER -> Manifests.OF_SMALL_TABLES;
            case UNKNOWN, MANIFESTS, STREAMS, PLAIN -> Manifests.ALWAYS;
        };
        History history = switch (this) {
            case WRITER -> History.REFUSED;
            case STREAMS -> History.LONG;
            case PLANNING, FILES, COPIES, UNKNOWN, MANIFESTS, PLAIN ->
                occasion == Occasion.REFRESH ? History.POLLED : History.LATEST;
        };
        return new Audience(
                manifests,
                dialect == Dialect.PYICEBERG_0_11 ? History.NOT_READ : history,
                this != PLAIN ? dialect : dialect.isPython() ? Dialect.PLAIN_PYICEBERG : Dialect.PLAIN,
                plansItself(dialect, byRelease));
    }

    /** Whether it is known never to ask for a plan. A client that does not name itself may be any. */
    boolean plansItself(Dialect dialect, ClientKind byRelease) {
        return this == PLAIN
                || (this == STREAMS && !dialect.isPython())
                || (byRelease == UNKNOWN && dialect != Dialect.UNKNOWN);
    }

    static Dialect dialectOf(Map<String, String> headers) {
        String release = releaseOf(headers);
        if (release.startsWith(PYTHON + " 0.11.")) {
            return Dialect.PYICEBERG_0_11;
        }
        if (release.startsWith(PYTHON + " 0.12.")) {
            return Dialect.PYICEBERG_0_12;
        }
        if (release.startsWith(PYTHON)) {
            return Dialect.PYICEBERG;
        }
        return release.startsWith(JAVA) ? Dialect.JAVA : Dialect.UNKNOWN;
    }

    /** PyIceberg also names itself as the user agent, and before 0.11 only there. */
    private static String releaseOf(Map<String, String> headers) {
        String agent = headers.getOrDefault("user-agent", "");
        return agent.regionMatches(true, 0, PYTHON + "/", 0, PYTHON.length() + 1)
                        && !headers.getOrDefault(VERSION_HEADER, "").startsWith(PYTHON)
                ? PYTHON + " " + agent.substring(PYTHON.length() + 1)
                : headers.getOrDefault(VERSION_HEADER, "");
    }

    static ClientKind of(Map<String, String> headers) {
        return isAtLeast(headers, JAVA, 1, 11) || isAtLeast(headers, PYTHON, 0, 11) ? PLANNING : UNKNOWN;
    }

    /** Such a client repeats a commit after a 503 with {@code Retry-After}, and in the end calls its outcome unknown. */
    static boolean keepsFilesAfter503(Map<String, String> headers) {
        return isAtLeast(headers, JAVA, 1, 11);
    }

    static boolean deletesFilesAfter503(Map<String, String> headers) {
        return dialectOf(headers) == Dialect.JAVA && !keepsFilesAfter503(headers);
    }

    private static boolean isAtLeast(Map<String, String> headers, String library, int major, int minor) {
        Matcher version = VERSION.matcher(releaseOf(headers));
        if (!version.lookingAt() || !version.group(1).equals(library)) {
            return false;
        }
        int[] release = {Integer.parseInt(version.group(2)), Integer.parseInt(version.group(3))};
        return Arrays.compare(release, new int[] {major, minor}) >= 0;
    }
}
