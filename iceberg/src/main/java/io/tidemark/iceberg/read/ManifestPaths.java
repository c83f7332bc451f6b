package io.tidemark.iceberg.read;

import io.tidemark.core.CacheKey;
import io.tidemark.engine.Storage;
import io.tidemark.engine.job.Groups;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.part.TablePaths;
import io.tidemark.iceberg.follow.ManifestRanges;
import io.tidemark.iceberg.metadata.IcebergPaths;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Provenance;
import io.tidemark.timeline.state.TableState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileIO;

/**
 * Finds the manifests of a source that list some of a table's files, so that a plan need not read the others. It tries the likely
 * ones first, stops once it has all the entries, and keeps eight bytes for each path that it has read.
 */
record ManifestPaths(Storage context, TableState state, TableMetadata metadata, FileIO io) {
    private static final int PARALLEL_READS = 16;
    private static final double BYTES_READ_AT_ONCE = 32 << 20;
    private static final Pattern PLAIN = Pattern.compile("file://(/[\\w=-][\\w=.-]*+)++");
    private static final List<String> FIELDS = List.of("file_path");

    private record Key(TablePaths origin, long comparedAt, String path, long length) implements CacheKey {}

    /** Empty if the snapshot lacks one of the files, or knows it by another name. */
    Optional<Set<ManifestFile>> listing(Snapshot snapshot, List<DataFile> files) {
        // A snapshot may list a path several times, and the table then has as many files.
        Map<Long, Integer> missing = new HashMap<>();
        files.forEach(file -> missing.merge(hashOf(file.source().location()), 1, Integer::sum));
        Set<ManifestFile> found = new HashSet<>();
        List<ManifestFile> unread = new ArrayList<>();
        for (ManifestFile manifest : new LinkedHashSet<>(snapshot.dataManifests(io))) {
            if (!(context.cache().ifPresent(keyOf(manifest)) instanceof long[] hashes)) {
                unread.add(manifest);
            } else if (crossOff(hashes, missing)) {
                found.add(manifest);
            }
        }
        List<DataFile> sought = files.stream()
                .filter(file -> missing.containsKey(hashOf(file.source().location())))
                .toList();
        for (Iterator<List<ManifestFile>> turns = inTurns(unread, sought).iterator();
                turns.hasNext() && !missing.isEmpty(); ) {
            List<ManifestFile> some = turns.next();
            Iterator<long[]> read = context.scheduler()
                    .map(some, PARALLEL_READS, this::hashesIn)
                    .iterator();
            for (ManifestFile manifest : some) {
                if (crossOff(read.next(), missing)) {
                    found.add(manifest);
                }
            }
        }
        return missing.isEmpty() ? Optional.of(found) : Optional.empty();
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

    private List<List<ManifestFile>> inTurns(List<ManifestFile> unread, List<DataFile> sought) {
        Set<Provenance> origins = sought.stream()
                .flatMap(file -> Stream.ofNullable(state.provenanceOf(file.id())))
                .collect(Collectors.toSet());
        Map<Boolean, List<ManifestFile>> byLikelihood = unread.stream()
                .collect(Collectors.partitioningBy(manifest -> origins.stream()
                        .anyMatch(new ManifestRanges(manifest, metadata.spec(manifest.partitionSpecId()))::suggest)));
        return Stream.of(true, false)
                .flatMap(likely -> Groups.packed(
                        byLikelihood.getOrDefault(likely, List.of()),
                        manifest -> Math.max(1.0 / PARALLEL_READS, manifest.length() / BYTES_READ_AT_ONCE))
                        .stream())
                .toList();
    }

    /** Returns whether the manifest had any. */
    private static boolean crossOff(long[] listed, Map<Long, Integer> missing) {
        boolean any = false;
        for (long hash : List.copyOf(missing.keySet())) {
            // Hashes are odd, so this lands before the first of several equal ones.
            for (int at = -Arrays.binarySearch(listed, hash - 1) - 1; at < listed.length && listed[at] == hash; at++) {
                missing.computeIfPresent(hash, (_, left) -> left == 1 ? null : left - 1);
                any = true;
            }
        }
        return any;
    }

    private long[] hashesIn(ManifestFile manifest) {
        return context.cache().get(keyOf(manifest), () -> read(manifest), hashes -> (long) Long.BYTES * hashes.length);
    }

    private long[] read(ManifestFile manifest) {
        try (var entries =
                ManifestFiles.read(manifest, io, metadata.specsById()).select(FIELDS)) {
            return StreamSupport.stream(entries.spliterator(), false)
                    .mapToLong(file -> hashOf(uriOf(file.location())))
                    .sorted()
                    .toArray();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static long hashOf(String location) {
        byte[] bytes = location.getBytes(StandardCharsets.UTF_8);
        return KeyDigest.of(bytes, 0, bytes.length).low() | 1;
    }

    private Key keyOf(ManifestFile manifest) {
        return new Key(
                state.paths(),
                Objects.requireNonNull(state.following()).comparedAt(),
                manifest.path(),
                manifest.length());
    }
}
