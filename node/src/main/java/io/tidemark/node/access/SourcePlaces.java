package io.tidemark.node.access;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.source.Sources;
import io.tidemark.iceberg.metadata.IcebergPaths;
import io.tidemark.node.plan.SourceId;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.Locations;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.Folders;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Where a followed table's source keeps files. The table's state lacks many of them, such as the newest, the deleted and those of
 * branches, so whole folders count.
 *
 * @param declared those that the source names
 */
record SourcePlaces(TableState table, List<String> declared) {
    private static final Pattern PARTITIONS = Pattern.compile("(?<=/)([^/]*=[^/]*/)+$");

    /** Throws {@code unavailable} while the source cannot be asked. */
    static SourcePlaces of(TableState table, Following following, Sources sources, ImportPolicy allowed) {
        return new SourcePlaces(
                table,
                Stream.concat(
                                SourceId.placeOf(following, allowed).stream(),
                                namedNow(table, following, sources).stream()
                                        .map(place -> SourceId.placeOf(IcebergPaths.toUri(place), allowed)))
                        .distinct()
                        .toList());
    }

    private static List<String> namedNow(TableState table, Following following, Sources sources) {
        if (following.source().delta() || table.header().dropped()) {
            return List.of();
        }
        try {
            return sources.look(following.source()).places();
        } catch (TidemarkException e) {
            if (e.code() == ErrorCode.NOT_FOUND) {
                return List.of();
            }
            throw e;
        }
    }

    boolean holds(String location) {
        return declared.stream().anyMatch(Locations.asFolder(location)::startsWith) || hasFilesBeside(location);
    }

    /** A source may have been given files in place, or have had another folder for its data. */
    private boolean hasFilesBeside(String location) {
        String root = rootOf(location);
        // Below a folder that holds the source's own, every one of its files would have to be looked at.
        Folders folders = declared.stream().anyMatch(place -> place.startsWith(root))
                ? Folders.holding(List.of(location))
                : Folders.withAllBelow(root);
        return table.retainedFiles(FileQuery.in(folders))
                .anyMatch(file -> rootOf(file.source().location()).equals(root));
    }

    private static String rootOf(String location) {
        return PARTITIONS.matcher(Folders.of(location)).replaceFirst("");
    }
}
