package io.tidemark.node.plan;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.schema.Values;
import io.tidemark.iceberg.follow.SourcePaths;
import io.tidemark.iceberg.metadata.IcebergPaths;
import io.tidemark.iceberg.metadata.ServedProperties;
import io.tidemark.node.http.Fields;
import io.tidemark.node.http.Json;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.TableState;
import java.nio.file.InvalidPathException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** A table as an engine knows it. Copies of a table share its id, so that alone proves nothing of its rows. */
public record SourceId(boolean delta, String id, String location) {
    static SourceId in(Fields request) {
        Fields source =
                new Fields(request.value("source").orElseGet(Json::object), List.of("format", "id", "location"));
        String format = source.text("format");
        if (!List.of("iceberg", "delta").contains(format)) {
            throw ErrorCode.INVALID.error("Invalid format '" + Values.abbreviate(format) + "': use iceberg or delta");
        }
        return new SourceId(format.equals("delta"), source.text("id"), source.text("location"));
    }

    /** What a table is found by. Replacing a Delta table changes its id, so there it is the place. */
    String key(ImportPolicy allowed) {
        return delta ? place(allowed) : id;
    }

    static String keyOf(TableState table, ImportPolicy allowed) {
        if (!(table.following() instanceof Following following)) {
            return ServedProperties.uuidOf(table.id());
        }
        return following.source().delta() ? placeOf(following.source().table(), allowed) : following.uuid();
    }

    /** Its folder, spelled as files' locations are. */
    String place(ImportPolicy allowed) {
        try {
            return placeOf(IcebergPaths.toUri(location), allowed);
        } catch (InvalidPathException e) {
            throw ErrorCode.INVALID.error("Invalid location: " + e.getReason(), e);
        }
    }

    /** Whether the engine means the source that a follower has: at its own place, or at the one that our catalog gives for it. */
    boolean isFollowedBy(TableState table, ObjectStore store, ImportPolicy allowed) {
        Following following = Objects.requireNonNull(table.following());
        if (delta) {
            // The notes have the id that a replacement has given it.
            return following.uuid().equals(id) || following.noted().memory().contains("\"" + id + "\"");
        }
        return location.equals(IcebergPaths.of(store, table.paths().incoming()))
                || placeOf(following, allowed).equals(Optional.of(place(allowed)));
    }

    /** The folder of a followed table's source. */
    public static Optional<String> placeOf(Following following, ImportPolicy allowed) {
        return (following.source().delta()
                        ? Optional.of(following.source().table())
                        : Optional.ofNullable(following.position()).map(SourcePaths::placeOf))
                .filter(place -> !place.isEmpty())
                .map(place -> placeOf(place, allowed));
    }

    public static String placeOf(String uri, ImportPolicy allowed) {
        try {
            return Locations.asFolder(allowed.check(uri));
        } catch (TidemarkException elsewhere) {
            return Locations.asFolder(Locations.withPlainScheme(uri));
        }
    }
}
