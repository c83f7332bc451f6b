package io.tidemark.delta;

import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.format.key.KeyHash;
import io.tidemark.timeline.state.Provenance;
import java.io.ByteArrayInputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The adding or removing of a data file, with all the rows that are deleted in it.
 *
 * @param partitionValues by stored name. A removal need not have them.
 */
record FileAction(
        @JsonDeserialize(converter = LoggedPaths.class) URI path,
        @Nullable Map<String, String> partitionValues,
        long size,
        @Nullable StoredVector deletionVector) {
    /** The log has the count only among its statistics, and the footer decides anyway. */
    private static final long SOME_ROWS = 1;

    private static final Pattern ESCAPE = Pattern.compile("%[0-9a-fA-F]{2}");

    /** A line of a commit, or a row of a checkpoint. */
    record Line(
            @Nullable FileAction add,
            @Nullable FileAction remove,
            @Nullable FileAction sidecar) {}

    static List<Line> linesOf(TableFolder table, String location) {
        List<Line> lines = new ArrayList<>();
        DeltaJson.forEachLine(new ByteArrayInputStream(table.store().get(location)), Line.class, lines::add);
        return lines;
    }

    /** A later action with the same key takes this one's place. */
    String key() {
        return name()
                + (deletionVector == null
                        ? ""
                        : "\0" + deletionVector.descriptor().getUniqueId());
    }

    /** As in Spark, the same for two schemes of one absolute path, but not for a relative one, nor for other escapes. */
    String name() {
        return path.getAuthority() == null ? escapedPath() : "//" + path.getAuthority() + escapedPath();
    }

    private String escapedPath() {
        String text = Objects.requireNonNull(path.getRawPath(), () -> path + " is not a path");
        return ESCAPE.matcher(text).replaceAll(escape -> escape.group().toUpperCase(Locale.ROOT));
    }

    private long spelling(boolean exactPaths) {
        long escapes = exactPaths && escapedPath().contains("%")
                ? KeyHash.of(escapedPath().getBytes(StandardCharsets.UTF_8))
                : 0;
        return 2 * escapes + (TableFolder.isAbsolute(path) ? 1 : 0);
    }

    static long withoutEscapes(long spelling) {
        return spelling & 1;
    }

    /** By column id. Empty text stands for null, as it does in the log. */
    SortedMap<Integer, String> partition() {
        SortedMap<Integer, String> values = new TreeMap<>();
        if (partitionValues != null) {
            partitionValues.forEach((name, text) ->
                    values.put(DeltaSchema.idOf(DeltaSchema.ROOT_ID, name), Objects.requireNonNullElse(text, "")));
        }
        return values;
    }

    /** The texts that {@link #entries} has joined. */
    static List<String> partitionIn(Provenance provenance) {
        String joined = provenance.partition();
        List<String> values = new ArrayList<>();
        for (int at = 0; at < joined.length(); ) {
            int start = joined.indexOf(':', at) + 1;
            at = start + Integer.parseInt(joined, at, start - 1, 10);
            values.add(joined.substring(start, at));
        }
        return values;
    }

    /** The data file, and then its vector if it has one. */
    List<SourceFile> entries(TableFolder table, boolean exactPaths) {
        Map<Integer, String> values = partition();
        String partition =
                values.values().stream().map(text -> text.length() + ":" + text).collect(Collectors.joining());
        SourceFile data = new SourceFile(
                table.locate(path), size, SOME_ROWS, new Provenance(0, partition, spelling(exactPaths)), values, null);
        return deletionVector == null ? List.of(data) : List.of(data, deletionVector.entry(table, data));
    }
}
