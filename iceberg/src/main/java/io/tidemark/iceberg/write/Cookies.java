package io.tidemark.iceberg.write;

import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Those of one request. Iceberg Java and PyIceberg both return the cookies that they are given. */
public record Cookies(String header) {
    static final String PREFIX = "tidemark-";

    /** For a client that has none yet, so that its later requests show whether it returns them. */
    public static final String FIRST = PREFIX + "client=1; Path=/";

    public static Cookies of(Map<String, String> headers) {
        return new Cookies(headers.getOrDefault("cookie", ""));
    }

    public boolean areReturned() {
        return header.contains(PREFIX);
    }

    Stream<String> names() {
        return Arrays.stream(header.split(";"))
                .map(cookie -> cookie.replaceFirst("=.*", "").strip());
    }

    Optional<String> get(String name) {
        return all(name).findFirst();
    }

    /** A client keeps one of a name for each path, and sends that of the longest path first. */
    Stream<String> all(String name) {
        return Arrays.stream(header.split(";"))
                .map(String::strip)
                .filter(cookie -> cookie.startsWith(name + "="))
                .map(cookie -> cookie.substring(name.length() + 1));
    }
}
