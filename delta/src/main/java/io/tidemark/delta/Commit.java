package io.tidemark.delta;

import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.delta.kernel.internal.util.FileNames;
import io.tidemark.core.Origin;
import io.tidemark.format.schema.Values;
import io.tidemark.store.ObjectInfo;
import io.tidemark.timeline.state.SourceSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;

/**
 * What one file of the log says about the table, apart from its data files.
 *
 * @param protocol null if the commit leaves it as it is, and likewise {@code metadata}
 */
record Commit(
        Mark mark,
        String etag,
        long timeMillis,
        String operation,
        @Nullable Protocol protocol,
        @Nullable Metadata metadata) {
    /** Tells a commit from that of the same version in another table's log, but not from a copy of it. It is a snapshot's listing. */
    record Mark(long version, long size, long checksum) implements Origin {
        static Mark parse(String listing) {
            return DeltaJson.read(listing, Mark.class);
        }

        /** Gives each line of a commit, and returns its mark. */
        static <T> Mark ofReading(long version, long size, TableFolder table, Class<T> line, Consumer<T> each) {
            CRC32C checksum = new CRC32C();
            DeltaJson.forEachLine(
                    new CheckedInputStream(new ObjectStream(table.store(), table.commit(version), size), checksum),
                    line,
                    each);
            return new Mark(version, size, checksum.getValue());
        }
    }

    record Metadata(
            String id,
            Format format,
            String schemaString,
            @Nullable List<String> partitionColumns,
            @Nullable Map<String, String> configuration) {
        record Format(String provider) {}

        String mapping() {
            String mode = configuration == null ? null : configuration.get("delta.columnMapping.mode");
            return mode == null ? "none" : mode.toLowerCase(Locale.ROOT);
        }

        DeltaSchema columns() {
            return DeltaSchema.parse(schemaString, !mapping().equals("none"));
        }
    }

    /** delta-rs writes a user's notes after its own fields, even under the same names. */
    static final class Info {
        private final ObjectNode fields = DeltaJson.MAPPER.createObjectNode();

        @JsonAnySetter
        void add(String name, JsonNode value) {
            fields.putIfAbsent(name, value);
        }

        private Optional<Long> number(String name) {
            return Optional.of(fields.path(name)).filter(JsonNode::isNumber).map(JsonNode::asLong);
        }
    }

    private record Line(
            @Nullable Info commitInfo,
            @Nullable Protocol protocol,
            @Nullable Metadata metaData) {}

    /** A commit that does not say when it was made gets the present time. */
    static Commit read(TableFolder table, ObjectInfo file) {
        List<Line> lines = new ArrayList<>();
        Line aboutFiles = new Line(null, null, null);
        Mark mark = Mark.ofReading(versionOf(file), file.size(), table, Line.class, line -> {
            if (!line.equals(aboutFiles)) {
                lines.add(line);
            }
        });
        Info info = Objects.requireNonNullElseGet(last(lines, Line::commitInfo), Info::new);
        return new Commit(
                mark,
                file.etag(),
                info.number("inCommitTimestamp")
                        .or(() -> info.number("timestamp"))
                        .orElseGet(table.scheduler()::nowMillis),
                Values.abbreviate(info.fields.path("operation").asText("commit").toLowerCase(Locale.ROOT)),
                last(lines, Line::protocol),
                last(lines, Line::metaData));
    }

    static long versionOf(ObjectInfo file) {
        return FileNames.deltaVersion(TableFolder.nameOf(file.location()));
    }

    long version() {
        return mark.version;
    }

    /** Such a commit gives the table another id. */
    boolean replacesTheTable() {
        return metadata != null && (operation.contains("replace") || operation.contains("restore"));
    }

    Commit defining(@Nullable Protocol inForce, @Nullable Metadata described) {
        return new Commit(mark, etag, timeMillis, operation, inForce, described);
    }

    /** @param notes more fields for its listing */
    SourceSnapshot snapshot(Map<String, Integer> notes) {
        ObjectNode listing = DeltaJson.MAPPER.valueToTree(mark);
        notes.forEach(listing::put);
        return new SourceSnapshot(version(), version() - 1, timeMillis, operation, listing.toString());
    }

    private static <T> @Nullable T last(List<Line> lines, Function<Line, @Nullable T> action) {
        return lines.reversed().stream()
                .map(action)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }
}
