package io.tidemark.iceberg.metadata;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.plan.PlanObjects;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.state.TableState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.InternalData;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.types.Types;

/** Reads which data files the manifests and delete files of a {@link MetadataFolder} name. */
public record NamedFiles(ObjectStore store, ParquetFiles parquet, Scheduler scheduler) {
    private static final int PARALLEL_READS = 8;
    private static final Schema PATHS = new Schema(Types.NestedField.required(
            2, "data_file", Types.StructType.of(DataFile.FILE_PATH, DataFile.REFERENCED_DATA_FILE)));

    /**
     * Paths in the table's own folders hold no values, so they count only if their entries have partitions.
     *
     * @param locate gives the location of a path as the table's source spells it, or throws {@code invalid}
     */
    public List<String> namingOthers(List<ObjectInfo> metadata, TableState state, UnaryOperator<String> locate) {
        Set<String> known = state.files()
                .all()
                .map(file -> file.source().location())
                .filter(Locations::isUri)
                .map(location -> IcebergPaths.of(store, location))
                .collect(Collectors.toSet());
        Predicate<String> held = path -> known.contains(path) || leadsToOneOf(known, path, locate);
        Predicate<String> expired = isExpiredInAPartition(state);
        List<String> stale = those(
                metadata,
                object -> pathsIn(object).stream()
                        .anyMatch(path -> isOutdatedCopy(path, state)
                                || (path.contains("/" + state.id() + "/") ? expired.test(path) : !held.test(path))));
        if (stale.isEmpty() || !state.schema().partitioned()) {
            return stale;
        }
        // A list has the bounds of its manifests' partitions. It comes first, since only they show that it is stale.
        Set<String> names = stale.stream().map(MetadataFolder::nameOf).collect(Collectors.toSet());
        return Stream.concat(
                        those(metadata, object -> manifestsIn(object).anyMatch(names::contains)).stream(),
                        stale.stream())
                .toList();
    }

    /** It goes by a file's name, which is unique, since each server may spell the table's folders its own way. */
    private static Predicate<String> isExpiredInAPartition(TableState state) {
        if (!state.schema().partitioned()) {
            return _ -> false;
        }
        Set<String> names = state.files()
                .all()
                .map(file -> MetadataFolder.nameOf(file.source().location()))
                .collect(Collectors.toSet());
        return path -> !path.contains(state.paths().plans())
                && !path.contains(state.paths().iceberg())
                && !names.contains(MetadataFolder.nameOf(path));
    }

    private List<String> those(List<ObjectInfo> metadata, Predicate<ObjectInfo> test) {
        return scheduler
                .map(
                        metadata,
                        PARALLEL_READS,
                        object -> Optional.of(object.location()).filter(_ -> mayPass(object, test)))
                .stream()
                .flatMap(Optional::stream)
                .toList();
    }

    private boolean leadsToOneOf(Set<String> known, String path, UnaryOperator<String> locate) {
        try {
            return known.contains(IcebergPaths.of(store, locate.apply(path)));
        } catch (TidemarkException e) {
            if (e.code() == ErrorCode.UNAVAILABLE) {
                throw e;
            }
            return false;
        }
    }

    /** What cannot be decoded may hold any path, and is made again if a snapshot needs it. */
    private static boolean mayPass(ObjectInfo object, Predicate<ObjectInfo> test) {
        try {
            return test.test(object);
        } catch (MissingObjectException justCleaned) {
            return false;
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.DAMAGED) {
                throw e;
            }
            return true;
        } catch (RuntimeException undecodable) {
            return true;
        }
    }

    /** Its entry has the values of the original's path as its partition. */
    private static boolean isOutdatedCopy(String path, TableState state) {
        int start = path.lastIndexOf(state.paths().plans());
        return start >= 0 && PlanObjects.outdated(state, path.substring(start));
    }

    private Set<String> pathsIn(ObjectInfo object) {
        if (MetadataFolder.isStoredManifest(object.location())) {
            return pathsInManifest(object.location());
        }
        return MetadataFolder.isDeleteFile(object.location()) ? PositionDeletes.pathsIn(parquet, object) : Set.of();
    }

    private Stream<String> manifestsIn(ObjectInfo object) {
        return object.location().endsWith(".avro") && !MetadataFolder.isStoredManifest(object.location())
                ? Manifest.decodeList(store.get(object.location())).keySet().stream()
                        .map(MetadataFolder::nameOf)
                : Stream.empty();
    }

    private Set<String> pathsInManifest(String location) {
        Set<String> paths = new HashSet<>();
        try (CloseableIterable<StructLike> entries = InternalData.read(
                        FileFormat.AVRO, new InMemoryInputFile(location, store.get(location)))
                .project(PATHS)
                .build()) {
            for (StructLike entry : entries) {
                StructLike file = entry.get(0, StructLike.class);
                paths.add(Objects.requireNonNullElse(file.get(1, Object.class), file.get(0, Object.class))
                        .toString());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return paths;
    }
}
