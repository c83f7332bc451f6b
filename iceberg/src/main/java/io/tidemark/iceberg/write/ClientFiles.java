package io.tidemark.iceberg.write;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.imports.PathLevels;
import io.tidemark.format.part.TablePaths;
import io.tidemark.iceberg.metadata.IcebergPaths;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.iceberg.metadata.StoreFileIO;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.state.TableHeader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.SnapshotParser;

/**
 * What a client's snapshots add, read from the manifests that it wrote.
 *
 * @param data the data files' locations, in order
 * @param metadata the client's manifests and lists, which nothing needs after the commit
 * @param specs the ids of the partition specs of the added files
 * @param io reads the data and delete files, from the places that the table may
 */
record ClientFiles(
        List<String> data,
        List<DeleteFile> deletes,
        List<String> metadata,
        List<Integer> specs,
        StoreFileIO io,
        StoreFileIO metadataIo) {
    /** Iceberg Java numbers the manifest list of each attempt. */
    private static final Pattern LATER_ATTEMPT = Pattern.compile("(/snap-[0-9]+)-(?:[2-9]|[1-9][0-9]+)-([^/]+)$");

    static ClientFiles read(
            ObjectStore store, ImportPolicy policy, TableHeader table, List<org.apache.iceberg.Snapshot> snapshots) {
        TablePaths paths = new TablePaths(table.id());
        StoreFileIO metadataIo = new StoreFileIO(
                store,
                path -> IcebergPaths.keyOf(store, paths.incoming() + "metadata/", path)
                        .or(() -> IcebergPaths.keyOf(store, paths.ofClients() + "metadata/", path))
                        .orElseThrow(() -> Updates.refuse("read " + path, "it is not in the table's metadata folder")));
        StoreFileIO dataIo = new StoreFileIO(
                store,
                path -> IcebergPaths.keyOf(store, paths.incoming(), path)
                        .orElseGet(() -> inPlace(policy, table, IcebergPaths.toUri(path))));
        ClientFiles files = new ClientFiles(
                new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), dataIo, metadataIo);
        for (org.apache.iceberg.Snapshot snapshot : snapshots) {
            files.metadata.add(metadataIo.locate(snapshot.manifestListLocation()));
            for (ManifestFile manifest : snapshot.allManifests(metadataIo)) {
                if (Objects.equals(manifest.snapshotId(), snapshot.snapshotId())) {
                    files.add(manifest);
                }
            }
            boolean asItSays = DataOperations.APPEND.equals(snapshot.operation())
                    ? files.deletes.isEmpty()
                    : !files.deletes.isEmpty()
                            || AppendSummary.of(List.of(snapshot)).isFlinkCheckpoint();
            if (!asItSays) {
                throw Append.refuseOperation(snapshot);
            }
        }
        return files;
    }

    /** Through a link, the folders of both paths count. */
    private static String inPlace(ImportPolicy policy, TableHeader table, String uri) {
        String real = policy.check(uri);
        PathLevels.checkKeyed(table, List.of(policy.asNamed(uri), real));
        return real;
    }

    static boolean isLaterAttempt(org.apache.iceberg.Snapshot snapshot) {
        return LATER_ATTEMPT.matcher(snapshot.manifestListLocation()).find();
    }

    /** The instant on which the client built this snapshot at its first attempt, whose list it keeps until the commit ends. */
    long firstBaseOf(org.apache.iceberg.Snapshot snapshot) {
        if (!isLaterAttempt(snapshot)) {
            return snapshot.sequenceNumber() - 1;
        }
        JsonNode first = ((ObjectNode) Json.parse(SnapshotParser.toJson(snapshot)))
                .put(
                        "manifest-list",
                        LATER_ATTEMPT.matcher(snapshot.manifestListLocation()).replaceFirst("$1-1-$2"));
        try {
            return SnapshotParser.fromJson(first.toString()).allManifests(metadataIo).stream()
                            .filter(manifest -> Objects.equals(manifest.snapshotId(), snapshot.snapshotId()))
                            .mapToLong(ManifestFile::sequenceNumber)
                            .reduce(snapshot.sequenceNumber(), Math::min)
                    - 1;
        } catch (MissingObjectException notKept) {
            return snapshot.sequenceNumber() - 1;
        }
    }

    boolean deletesByKey() {
        return deletes.stream().anyMatch(file -> file.content() == FileContent.EQUALITY_DELETES);
    }

    Stream<String> deletesInStore() {
        return deletes.stream()
                .map(file -> io.locate(file.location()))
                .filter(location -> !Locations.isUri(location))
                .distinct();
    }

    /** With the checksums that Hadoop writes beside each file in a folder. */
    List<String> metadataAndChecksums() {
        return metadata.stream()
                .flatMap(file -> Stream.of(file, file.replaceFirst("[^/]+$", ".$0.crc")))
                .toList();
    }

    /** Empty if the table may not read the path. */
    Optional<String> locationOf(String path) {
        try {
            return Optional.of(io.locate(path));
        } catch (TidemarkException elsewhere) {
            return Optional.empty();
        }
    }

    private void add(ManifestFile manifest) {
        if (manifest.hasDeletedFiles()) {
            throw Updates.refuse("take " + manifest.path() + ", which removes files", Append.ONLY_APPENDS);
        }
        if (manifest.partitionSpecId() != 0 && !SessionReads.isMark(manifest.partitionSpecId())) {
            throw Updates.refuse("take " + manifest.path(), "its files must have no partition");
        }
        metadata.add(metadataIo.locate(manifest.path()));
        if (manifest.hasAddedFiles()) {
            specs.add(manifest.partitionSpecId());
        }
        Map<Integer, PartitionSpec> specsById = Map.of(manifest.partitionSpecId(), PartitionSpec.unpartitioned());
        if (manifest.content() == ManifestContent.DATA) {
            added(manifest, ManifestFiles.read(manifest, metadataIo, specsById))
                    .forEach(file -> data.add(io.locate(file.location())));
        } else {
            deletes.addAll(added(manifest, ManifestFiles.readDeleteManifest(manifest, metadataIo, specsById)));
        }
    }

    private static <F extends ContentFile<F>> List<F> added(ManifestFile manifest, ManifestReader<F> reader) {
        List<F> added = new ArrayList<>();
        try (reader) {
            for (F file : reader) {
                // A client may have merged earlier manifests into its own. Their files keep their older numbers.
                if (!manifest.hasExistingFiles()
                        || Objects.equals(file.fileSequenceNumber(), manifest.sequenceNumber())) {
                    checkReadable(file);
                    added.add(file);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return added;
    }

    private static void checkReadable(ContentFile<?> file) {
        if (file.format() != FileFormat.PARQUET || file.keyMetadata() != null) {
            throw Updates.refuse("take " + file.location(), "files must be plain Parquet");
        }
    }
}
