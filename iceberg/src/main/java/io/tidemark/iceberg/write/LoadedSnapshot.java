package io.tidemark.iceberg.write;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.iceberg.read.PythonMetadata;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The newest snapshot of a table that a client's session has loaded, which PyIceberg's plans mean and do not name. It is the
 * name of a cookie, so that of two replies which cross, the older cannot replace the newer.
 */
public record LoadedSnapshot(Cookies cookies) {
    /** A load from an older server would leave the cookie behind its handle. */
    public static final int FEATURE_LEVEL = 5;

    private static final String PREFIX = Cookies.PREFIX + "loaded.";
    private static final Pattern FORM = Pattern.compile(Pattern.quote(PREFIX) + "([0-9]{1,18})\\.([0-9a-f]{1,16})");

    /** A refresh looks like the load of a second handle. */
    private static final String SEVERAL_HANDLES = Cookies.PREFIX + "handles";
    /** The table, its last write, and whether a handle may have another. */
    private static final Pattern VALUE = Pattern.compile("([0-9a-f]+)\\.([0-9a-f]{1,16})(\\.mixed)?");

    /** It is -1 for an empty table. */
    public Optional<Long> id() {
        return newest().map(name -> Long.parseUnsignedLong(name.group(2), 16));
    }

    /** That snapshot's last write, if the session may also have a handle with other rows. */
    public Optional<Long> lastWriteIfInDoubt() {
        return newest().flatMap(this::valueOf)
                .filter(value -> value.group(3) != null)
                .map(value -> Long.parseUnsignedLong(value.group(2), 16));
    }

    private Optional<Matcher> newest() {
        // A creation is not sent the cookies of a dropped table of its name, so it cannot remove them.
        Optional<String> table = Handle.in(cookies).map(LoadedSnapshot::tagOf);
        return received()
                .max(Comparator.comparing((Matcher name) ->
                                valueOf(name).map(value -> value.group(1)).equals(table))
                        .thenComparingLong(name -> Long.parseLong(name.group(1))));
    }

    private Optional<Matcher> valueOf(Matcher name) {
        return cookies.get(name.group()).map(VALUE::matcher).filter(Matcher::matches);
    }

    /** @param mayBeNewHandle the metadata is not the reply to a commit */
    public List<String> cookiesAfter(JsonNode metadata, boolean mayBeNewHandle, String tablePath) {
        String rows = tagOf(Handle.of(metadata)) + "." + Long.toHexString(PythonMetadata.lastWriteIn(metadata));
        boolean several = cookies.get(SEVERAL_HANDLES).isPresent() || (mayBeNewHandle && newest().isPresent());
        boolean mixed =
                several && received().anyMatch(old -> !cookies.get(old.group()).equals(Optional.of(rows)));
        String name = PREFIX + metadata.path("last-updated-ms").asLong() + "."
                + Long.toHexString(metadata.path("current-snapshot-id").asLong(-1));
        return Stream.concat(
                        Stream.concat(
                                Stream.of(name + "=" + rows + (mixed ? ".mixed" : "")),
                                Stream.of(SEVERAL_HANDLES + "=1").filter(_ -> several)),
                        received()
                                .map(Matcher::group)
                                .filter(old -> !old.equals(name))
                                .map(old -> old + "=; Max-Age=0"))
                .map(cookie -> cookie + "; Path=" + tablePath)
                .toList();
    }

    /** A followed table's UUID may be any text, which a cookie cannot hold. */
    private static String tagOf(Handle table) {
        return Integer.toHexString(table.uuid().hashCode());
    }

    private Stream<Matcher> received() {
        return cookies.names().map(FORM::matcher).filter(Matcher::matches);
    }
}
