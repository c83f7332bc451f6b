package io.tidemark.iceberg.follow;

import io.tidemark.engine.source.SourcePart;
import java.util.List;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.jspecify.annotations.Nullable;

/** As much of a manifest list's entry as Iceberg needs to read the manifest. */
record ListedManifest(SourcePart listed) implements ManifestFile {
    @Override
    public String path() {
        return listed.path();
    }

    @Override
    public long length() {
        return listed.size();
    }

    @Override
    public int partitionSpecId() {
        return listed.specId();
    }

    @Override
    public ManifestContent content() {
        return listed.deletes() ? ManifestContent.DELETES : ManifestContent.DATA;
    }

    @Override
    public long sequenceNumber() {
        return listed.sequence();
    }

    @Override
    public long minSequenceNumber() {
        return 0;
    }

    @Override
    public Long snapshotId() {
        return listed.snapshotId();
    }

    @Override
    public @Nullable Integer addedFilesCount() {
        return null;
    }

    @Override
    public @Nullable Long addedRowsCount() {
        return null;
    }

    @Override
    public @Nullable Integer existingFilesCount() {
        return null;
    }

    @Override
    public @Nullable Long existingRowsCount() {
        return null;
    }

    @Override
    public @Nullable Integer deletedFilesCount() {
        return null;
    }

    @Override
    public @Nullable Long deletedRowsCount() {
        return null;
    }

    @Override
    public @Nullable List<PartitionFieldSummary> partitions() {
        return null;
    }

    @Override
    public ManifestFile copy() {
        return this;
    }
}
