package io.tidemark.iceberg.rest;

import io.tidemark.iceberg.read.Dialect;
import java.util.Arrays;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** How a client finds the files to read. */
enum ClientKind {
    /** A release that is known to let the server plan, or a job that says that it only writes. */
    PLANNING,
    /** It is offered planning, and may or may not use it. */
    UNKNOWN,
    /** It asked for manifests, and is not offered planning. */
    MANIFESTS;

    /** The catalog option {@code warehouse} lets a client say what it is. The value becomes the prefix of its paths. */
    static final Map<String, ClientKind> WAREHOUSES = Map.of("manifests", MANIFESTS, "writers", PLANNING);

    private static final String VERSION_HEADER = "x-client-version";
    private static final String JAVA = "Apache Iceberg";
    private static final String PYTHON = "PyIceberg";
    private static final Pattern VERSION = Pattern.compile("(" + JAVA + "|" + PYTHON + ") ([0-9]{1,4})\\.([0-9]{1,4})");

    static Dialect dialectOf(Map<String, String> headers) {
        return headers.getOrDefault(VERSION_HEADER, "").startsWith("PyIceberg 0.11.")
                ? Dialect.PYICEBERG_0_11
                : Dialect.STANDARD;
    }

    static ClientKind of(Map<String, String> headers) {
        return isAtLeast(headers, JAVA, 1, 11) || isAtLeast(headers, PYTHON, 0, 11) ? PLANNING : UNKNOWN;
    }

    /** Such a client repeats a commit after a 503 with {@code Retry-After}, and in the end calls its outcome unknown. */
    static boolean keepsFilesAfter503(Map<String, String> headers) {
        return isAtLeast(headers, JAVA, 1, 11);
    }

    private static boolean isAtLeast(Map<String, String> headers, String library, int major, int minor) {
        Matcher version = VERSION.matcher(headers.getOrDefault(VERSION_HEADER, ""));
        if (!version.lookingAt() || !version.group(1).equals(library)) {
            return false;
        }
        int[] release = {Integer.parseInt(version.group(2)), Integer.parseInt(version.group(3))};
        return Arrays.compare(release, new int[] {major, minor}) >= 0;
    }
}
