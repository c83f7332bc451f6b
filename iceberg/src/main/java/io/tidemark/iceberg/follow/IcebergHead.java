package io.tidemark.iceberg.follow;

import io.tidemark.engine.source.SourceHead;
import io.tidemark.format.schema.Schema;
import io.tidemark.timeline.state.SourceSnapshot;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.iceberg.HistoryEntry;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.TableMetadata;

/** A source's metadata file in the engine's terms. */
record IcebergHead(TableMetadata metadata, Schema schema) implements SourceHead {
    IcebergHead(TableMetadata metadata) {
        this(metadata, new Schema(SourceLayout.optionalColumns(metadata.schema()), List.of()));
    }

    @Override
    public String uuid() {
        return Objects.requireNonNullElse(metadata.uuid(), "");
    }

    @Override
    public String layout() {
        return SourceLayout.describe(metadata);
    }

    @Override
    public SourceSnapshot current() {
        org.apache.iceberg.Snapshot current = metadata.currentSnapshot();
        return current == null ? SourceSnapshot.none(metadata.lastUpdatedMillis()) : describe(current);
    }

    @Override
    public Optional<SourceSnapshot> find(long snapshotId) {
        return snapshotId == SourceSnapshot.NO_ID
                ? Optional.empty()
                : Optional.ofNullable(metadata.snapshot(snapshotId)).map(this::describe);
    }

    @Override
    public long becameCurrentMillis(SourceSnapshot snapshot) {
        return metadata.snapshotLog().reversed().stream()
                .filter(entry -> entry.snapshotId() == snapshot.id())
                .mapToLong(HistoryEntry::timestampMillis)
                .findFirst()
                .orElse(snapshot.timeMillis());
    }

    private SourceSnapshot describe(org.apache.iceberg.Snapshot snapshot) {
        return new SourceSnapshot(
                snapshot.snapshotId(),
                Objects.requireNonNullElse(snapshot.parentId(), SourceSnapshot.NO_ID),
                snapshot.timestampMillis(),
                Objects.requireNonNullElse(snapshot.operation(), "commit"),
                SnapshotParser.toJson(snapshot, false));
    }
}
