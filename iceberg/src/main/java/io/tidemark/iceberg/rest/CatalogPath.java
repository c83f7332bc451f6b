package io.tidemark.iceberg.rest;

import io.tidemark.iceberg.metadata.Json;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A path below {@code /v1/namespaces}, with its names not decoded yet.
 *
 * @param warehouse what the client said that it is
 */
record CatalogPath(
        Warehouse warehouse,
        @Nullable String namespace,
        @Nullable String table,
        String rest) {
    private static final Pattern PATH = Pattern.compile("/v1(?:/(?<prefix>" + Warehouse.PREFIX_PATTERN
            + "))?/namespaces(?:/(?<namespace>[^/]+)(?:/tables/(?<table>[^/]+))?(?<rest>/.*)?)?");

    static Optional<CatalogPath> parse(String path) {
        Matcher parts = PATH.matcher(path);
        if (!parts.matches()) {
            return Optional.empty();
        }
        return Optional.of(new CatalogPath(
                Warehouse.parse(Objects.requireNonNullElse(parts.group("prefix"), "")),
                parts.group("namespace"),
                parts.group("table"),
                Objects.requireNonNullElse(parts.group("rest"), "")));
    }

    /** As the protocol's specification writes it. */
    String template() {
        return "/v1/{prefix}/namespaces" + (namespace == null ? "" : "/{namespace}")
                + (table == null ? "" : "/tables/{table}") + rest;
    }

    Identifier id() {
        return new Identifier(
                namespace == null ? Identifier.DEFAULT_NAMESPACE : decode(namespace),
                table == null ? "" : decode(table));
    }

    private static String decode(String segment) {
        return Json.read("path", () -> URLDecoder.decode(segment, StandardCharsets.UTF_8));
    }
}
