package io.tidemark.node.plan;

import io.tidemark.iceberg.follow.SourcePaths;
import io.tidemark.iceberg.metadata.IcebergPaths;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Provenance;
import io.tidemark.timeline.state.TableState;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Names a table's files as the engine does. Where that is in doubt there is no plan, since the engine would pass a file over. */
final class EnginePaths {
    private final ObjectStore store;
    private final TableState table;
    private final SourceId source;
    private final String place;
    private final Map<Long, String> byFileId = new HashMap<>();
    private boolean exact = true;

    EnginePaths(ObjectStore store, TableState table, SourceId source, ImportPolicy allowed) {
        this.store = store;
        this.table = table;
        this.source = source;
        this.place = source.place(allowed);
    }

    String of(long fileId) {
        return byFileId.computeIfAbsent(fileId, this::find);
    }

    /** Whether all so far are letter for letter as in Iceberg's manifests. */
    boolean exact() {
        return exact;
    }

    private String find(long fileId) {
        String location = Objects.requireNonNull(table.file(fileId)).source().location();
        if (!(table.following() instanceof Following following)) {
            exact = false;
            return IcebergPaths.of(store, location);
        }
        Provenance live = table.provenanceOf(fileId);
        Optional<String> path = inEnginesFolder(location);
        if (source.delta()) {
            path = path.or(() -> Optional.of(location).filter(Locations::isS3Uri));
        } else if (live != null && following.spelled()) {
            path = Stream.concat(path.stream(), Stream.of(decoded(location)))
                    .flatMap(EnginePaths::underEachScheme)
                    .filter(spelled -> SourcePaths.isSpelledAs(spelled, location, live))
                    .findFirst();
        } else {
            // A removed file's spelling is not kept. One outside the table's folder may be from before a move.
            exact = false;
        }
        return path.orElseThrow(
                () -> new NoHelp(NoHelp.Reason.SNAPSHOT_UNKNOWN, "Cannot tell what the snapshot calls " + location));
    }

    private Optional<String> inEnginesFolder(String location) {
        return location.startsWith(place)
                ? Optional.of(Locations.asFolder(source.location())
                        + decoded(location)
                                .substring(Locations.asFolder(decoded(place)).length()))
                : Optional.empty();
    }

    private static String decoded(String location) {
        return Locations.isFileUri(location) ? "file://" + Locations.pathOf(location) : location;
    }

    private static Stream<String> underEachScheme(String path) {
        String plain = Locations.withPlainScheme(path);
        return Locations.isS3Uri(plain)
                ? Stream.of("s3", "s3a", "s3n").map(scheme -> scheme + plain.substring("s3".length()))
                : Stream.of("file://", "file:", "").map(scheme -> scheme + plain.replaceFirst("^(file:)?/+", "/"));
    }
}
