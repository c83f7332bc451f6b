package io.tidemark.node.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.node.access.Access;
import io.tidemark.node.http.Json;
import java.util.Set;
import java.util.regex.Pattern;

/** The access that a request to the Iceberg catalog needs. Whatever is not named here needs an administrator. */
final class IcebergAccess {
    private static final String TABLE = "/v1(/(?!namespaces/)[^/]+)?/namespaces/[^/]+/tables/[^/]+";
    private static final Pattern READ = Pattern.compile(
            "(GET|HEAD) .*|POST /exports|POST " + TABLE + "/(plan|tasks|metrics)|DELETE " + TABLE + "/plan/[^/]+");
    private static final Pattern COMMIT = Pattern.compile("POST " + TABLE);
    private static final Set<String> UPDATES_OF_A_WRITE =
            Set.of("add-snapshot", "set-snapshot-ref", "set-statistics", "remove-statistics");

    private IcebergAccess() {}

    /** @param path what follows {@code /iceberg}, not decoded */
    static Access neededFor(String method, String path, byte[] body) {
        String call = method + " " + path;
        if (READ.matcher(call).matches()) {
            return Access.READ;
        }
        return COMMIT.matcher(call).matches() && onlyWrites(Json.parse(body)) ? Access.WRITE : Access.ADMIN;
    }

    private static boolean onlyWrites(JsonNode commit) {
        return commit.path("updates")
                        .valueStream()
                        .allMatch(update -> UPDATES_OF_A_WRITE.contains(
                                update.path("action").asText()))
                && commit.path("requirements")
                        .valueStream()
                        .noneMatch(need -> need.path("type").asText().equalsIgnoreCase("assert-create"));
    }
}
