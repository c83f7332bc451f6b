package io.tidemark.iceberg.write;

import io.tidemark.format.part.TablePaths;
import io.tidemark.iceberg.metadata.IcebergPaths;
import io.tidemark.iceberg.metadata.StoreFileIO;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.io.FileIO;

/**
 * What a client's snapshots add, read from the manifests that it wrote.
 *
 * @param data the data files' locations, in order
 * @param metadata the client's manifests and lists, which nothing needs after the commit
 */
record ClientFiles(List<String> data, List<String> metadata) {
    static ClientFiles read(
            ObjectStore store, ImportPolicy policy, TablePaths paths, List<org.apache.iceberg.Snapshot> snapshots) {
        String metadataFolder = paths.incoming() + "metadata/";
        UnaryOperator<String> ownMetadata = path -> IcebergPaths.keyOf(store, metadataFolder, path)
                .orElseThrow(() -> Updates.refuse("read " + path, "it is not in the table's metadata folder"));
        StoreFileIO io = new StoreFileIO(store, ownMetadata);
        List<String> data = new ArrayList<>();
        List<String> metadata = new ArrayList<>();
        for (org.apache.iceberg.Snapshot snapshot : snapshots) {
            metadata.add(io.locate(snapshot.manifestListLocation()));
            for (ManifestFile manifest : snapshot.allManifests(io)) {
                if (Objects.equals(manifest.snapshotId(), snapshot.snapshotId())) {
                    checkOnlyAdds(manifest);
                    metadata.add(io.locate(manifest.path()));
                }
            }
            for (org.apache.iceberg.DataFile file : added(snapshot, io)) {
                checkReadable(file);
                data.add(IcebergPaths.keyOf(store, paths.incoming(), file.location())
                        .orElseGet(() -> policy.check(IcebergPaths.toUri(file.location()))));
            }
        }
        return new ClientFiles(data, metadata);
    }

    @SuppressWarnings("deprecation") // Its successor needs a whole Table.
    private static Iterable<org.apache.iceberg.DataFile> added(org.apache.iceberg.Snapshot snapshot, FileIO io) {
        return snapshot.addedDataFiles(io);
    }

    private static void checkOnlyAdds(ManifestFile manifest) {
        if (manifest.hasDeletedFiles() || (manifest.content() == ManifestContent.DELETES && manifest.hasAddedFiles())) {
            throw Updates.refuse("take " + manifest.path() + " as an append", "it removes files or adds deletes");
        }
    }

    private static void checkReadable(org.apache.iceberg.DataFile file) {
        if (file.format() != FileFormat.PARQUET || file.keyMetadata() != null || file.specId() != 0) {
            throw Updates.refuse("append " + file.location(), "data files must be plain Parquet, with no partition");
        }
    }
}
