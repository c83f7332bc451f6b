package io.tidemark.iceberg.write;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.iceberg.metadata.ServedProperties;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a client has seen of one table. Its commit cannot show that, since Iceberg Java loads the table again just before
 * it commits. The client keeps this in a cookie, so that any server can take its next request.
 *
 * @param loadedAt the instant of the metadata that it got last
 * @param readAt the instant of the metadata that it last planned a scan from, unless it has committed or opened the table
 *     since. That suits a program. An engine runs many statements at once, so it may have read though this is null.
 */
public record Handle(String uuid, long loadedAt, @Nullable Long readAt) {
    private static final String COOKIE = Cookies.PREFIX + "table";
    private static final Pattern FORM = Pattern.compile("([0-9a-f-]{36})\\.([0-9]{1,18})(?:\\.([0-9]{1,18}))?");

    public static Optional<Handle> in(Cookies cookies) {
        return cookies.get(COOKIE)
                .map(FORM::matcher)
                .filter(Matcher::matches)
                .map(parts -> new Handle(
                        parts.group(1),
                        Long.parseLong(parts.group(2)),
                        parts.group(3) == null ? null : Long.valueOf(parts.group(3))));
    }

    /** That of a client which begins anew from this metadata. */
    public static Handle of(JsonNode metadata) {
        return new Handle(
                metadata.path("table-uuid").asText(),
                metadata.path("last-sequence-number").asLong(),
                null);
    }

    public Handle refreshedTo(Handle later) {
        return uuid.equals(later.uuid) ? new Handle(uuid, later.loadedAt, readAt) : later;
    }

    public Handle afterRead() {
        return new Handle(uuid, loadedAt, loadedAt);
    }

    public Handle withNoRead() {
        return new Handle(uuid, loadedAt, null);
    }

    /** The path keeps it out of the requests for other tables, of which a client may use thousands. */
    public String asCookie(String tablePath) {
        return COOKIE + "=" + uuid + "." + loadedAt + (readAt == null ? "" : "." + readAt) + "; Path=" + tablePath;
    }

    boolean isOf(String tableId) {
        return uuid.equals(ServedProperties.uuidOf(tableId));
    }
}
