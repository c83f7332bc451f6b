package io.tidemark.iceberg.read;

import io.tidemark.core.CacheKey;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.job.Groups;
import io.tidemark.format.part.TablePaths;
import io.tidemark.iceberg.metadata.IcebergPaths;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.FilesByLocation;
import io.tidemark.timeline.state.TableState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.StreamSupport;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileIO;
import org.jspecify.annotations.Nullable;

/**
 * Tells which of a source's manifests may list some files, so that a plan need not read the others. It reads each manifest
 * once, and keeps four bytes for each entry.
 */
record ManifestPaths(NodeContext context, TableState state, long at, TableMetadata metadata, FileIO io) {
    private static final int PARALLEL_READS = 16;
    private static final double BYTES_READ_AT_ONCE = 32 << 20;
    private static final Pattern PLAIN = Pattern.compile("file://(/[\\w=-][\\w=.-]*+)++");
    private static final List<String> FIELDS = List.of("file_path");

    private record Key(TablePaths origin, long comparedAt, String path, long length) implements CacheKey {}

    /**
     * @param hashes of its paths, in ascending order
     * @param mirrored each of them is the location of one of the table's files
     */
    @SuppressWarnings("ArrayRecordComponent")
    private record Summary(int[] hashes, boolean mirrored) {}

    /** Empty if one has a path that the table lacks, or knows by another name. */
    Optional<Set<ManifestFile>> listing(Snapshot snapshot, Set<String> locations) {
        int[] wanted = locations.stream().mapToInt(String::hashCode).toArray();
        Map<ManifestFile, Summary> summaries = new HashMap<>();
        List<ManifestFile> unread = new ArrayList<>();
        for (ManifestFile manifest : snapshot.dataManifests(io)) {
            if (context.cache().ifPresent(keyOf(manifest)) instanceof Summary known) {
                summaries.put(manifest, known);
            } else {
                unread.add(manifest);
            }
        }
        // For many manifests, one pass over the table is quicker than a search for each few.
        FilesByLocation table =
                unread.size() > 4 * PARALLEL_READS ? new FilesByLocation(state.files(), FileQuery.ANY) : null;
        for (List<ManifestFile> some : Groups.packed(
                unread, manifest -> Math.max(1.0 / PARALLEL_READS, manifest.length() / BYTES_READ_AT_ONCE))) {
            if (summaries.values().stream().allMatch(Summary::mirrored)) {
                summarize(some, table, summaries);
            }
        }
        if (!summaries.values().stream().allMatch(Summary::mirrored)) {
            return Optional.empty();
        }
        summaries
                .values()
                .removeIf(summary ->
                        Arrays.stream(wanted).allMatch(hash -> Arrays.binarySearch(summary.hashes, hash) < 0));
        return Optional.of(summaries.keySet());
    }

    /** For a local file, {@link IcebergPaths#toUri} asks the file system whether it is a folder. */
    static String uriOf(String dataFile) {
        return PLAIN.matcher(dataFile).matches() ? dataFile : IcebergPaths.toUri(dataFile);
    }

    /** The same snapshot with only these data manifests. Iceberg's planner takes no list of them in any other way. */
    static Snapshot narrowed(Snapshot whole, Set<ManifestFile> kept, FileIO io) {
        return (Snapshot) Proxy.newProxyInstance(
                Snapshot.class.getClassLoader(),
                new Class<?>[] {Snapshot.class},
                (_, method, arguments) -> switch (method.getName()) {
                    case "dataManifests" ->
                        whole.dataManifests(io).stream().filter(kept::contains).toList();
                    case "allManifests" ->
                        whole.allManifests(io).stream()
                                .filter(manifest ->
                                        manifest.content() != ManifestContent.DATA || kept.contains(manifest))
                                .toList();
                    default -> method.invoke(whole, arguments);
                });
    }

    private void summarize(
            List<ManifestFile> manifests, @Nullable FilesByLocation table, Map<ManifestFile, Summary> summaries) {
        List<List<String>> listed = context.scheduler().map(manifests, PARALLEL_READS, this::pathsIn);
        Predicate<String> held = table != null
                ? location -> table.at(location).anyMatch(file -> file.visibleAt(at))
                : state.filesAt(
                                at,
                                FileQuery.locatedAt(
                                        listed.stream().flatMap(List::stream).collect(Collectors.toSet())))
                        .map(file -> file.source().location())
                        .collect(Collectors.toSet())::contains;
        for (int i = 0; i < manifests.size(); i++) {
            List<String> paths = listed.get(i);
            Summary summary = new Summary(
                    paths.stream().mapToInt(String::hashCode).sorted().toArray(),
                    paths.stream().allMatch(held));
            context.cache().put(keyOf(manifests.get(i)), summary, (long) Integer.BYTES * paths.size());
            summaries.put(manifests.get(i), summary);
        }
    }

    private List<String> pathsIn(ManifestFile manifest) {
        try (var entries =
                ManifestFiles.read(manifest, io, metadata.specsById()).select(FIELDS)) {
            return StreamSupport.stream(entries.spliterator(), false)
                    .map(file -> uriOf(file.location()))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Key keyOf(ManifestFile manifest) {
        return new Key(
                state.paths(),
                Objects.requireNonNull(state.following()).comparedAt(),
                manifest.path(),
                manifest.length());
    }
}
