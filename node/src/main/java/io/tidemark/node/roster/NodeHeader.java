package io.tidemark.node.roster;

import io.tidemark.core.ErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Properties;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a node says of itself in a header of every call.
 *
 * @param life random, so that a restart is noticed
 * @param level the highest feature level that it agrees to
 * @param serverUrl empty on a node that is only a worker
 * @param cpus the mask of those that it may run on. It is empty if that is not known, as up to release 0.6.0.
 */
public record NodeHeader(
        String life, int level, String release, String name, String serverUrl, long heapBytes, String cpus) {
    private static final int FIELDS = 6;

    static String ownRelease() {
        try (InputStream packaged =
                NodeHeader.class.getResourceAsStream("/META-INF/maven/io.tidemark/tidemark-node/pom.properties")) {
            Properties properties = new Properties();
            if (packaged != null) {
                properties.load(packaged);
            }
            return properties.getProperty("version", "unpackaged");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A later release may add fields at the end. */
    public static NodeHeader parse(String header) {
        List<String> fields = Stream.of(header.split(",", -1))
                .map(field -> URLDecoder.decode(field, StandardCharsets.UTF_8))
                .toList();
        if (fields.size() < FIELDS
                || !fields.get(1).matches("[0-9]{1,9}")
                || !fields.get(5).matches("[0-9]{1,18}")) {
            throw ErrorCode.INVALID.error("Invalid description of a node: " + header);
        }

        return new NodeHeader(
                fields.get(0),
                Integer.parseInt(fields.get(1)),
                fields.get(2),
                fields.get(3),
                fields.get(4),
                Long.parseLong(fields.get(5)),
                fields.size() > FIELDS ? fields.get(FIELDS) : "");
    }

    public String toHeader() {
        return Stream.of(life, Integer.toString(level), release, name, serverUrl, Long.toString(heapBytes), cpus)
                .map(field -> URLEncoder.encode(field, StandardCharsets.UTF_8))
                .collect(Collectors.joining(","));
    }

    public boolean serves() {
        return !serverUrl.isEmpty();
    }
}
