package io.tidemark.iceberg.write;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.commit.CatalogFiles;
import io.tidemark.engine.commit.Commit;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.part.TablePaths;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.iceberg.metadata.ServedProperties;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.change.SnapshotTerms;
import io.tidemark.timeline.state.Ledger;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Objects;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.UpdateRequirement;
import org.apache.iceberg.UpdateRequirement.AssertRefSnapshotID;
import org.jspecify.annotations.Nullable;

/** A client's appends to the main branch, which become one commit on whatever the table holds by then. */
final class Append {
    /** Lower ids could be taken for instants. Clients draw theirs from 63 random bits. */
    private static final long LOWEST_SNAPSHOT_ID = 1L << 32;

    private static final int PARALLEL_READS = 16;

    private final List<org.apache.iceberg.Snapshot> snapshots;
    private final AppendSummary summary;

    Append(List<org.apache.iceberg.Snapshot> snapshots) {
        for (org.apache.iceberg.Snapshot snapshot : snapshots) {
            if (!DataOperations.APPEND.equals(snapshot.operation())) {
                throw Updates.refuse(
                        "commit a snapshot with the operation '" + snapshot.operation() + "'",
                        "Iceberg clients can only append. On a table with a key an append upserts, and `tidemark delete` deletes");
            }
            if (snapshot.snapshotId() < LOWEST_SNAPSHOT_ID || snapshot.manifestListLocation() == null) {
                throw Updates.refuse(
                        "commit snapshot " + snapshot.snapshotId(),
                        "it needs a manifest list, and an id of at least " + LOWEST_SNAPSHOT_ID);
            }
        }
        this.snapshots = snapshots;
        this.summary = AppendSummary.of(snapshots);
    }

    boolean committedIn(TableState state) {
        return state.ledger()
                .judge(new Ledger.Claim(requestId(), List.of(), List.of()))
                .isPresent();
    }

    /** The instant after which the writer accepts no other commit, or null if its requirement can be waived. */
    @Nullable
    Long unchangedSince(TableState state, List<UpdateRequirement> requirements) {
        Long parent = snapshots.getFirst().parentId();
        for (UpdateRequirement requirement : requirements) {
            if (requirement instanceof AssertRefSnapshotID ref && !Objects.equals(ref.snapshotId(), parent)) {
                throw Updates.refuse(
                        "move the branch '" + ref.refName() + "' to another line of snapshots",
                        "an append continues from the current one");
            }
        }
        if (summary.blind() && !"false".equals(state.header().properties().get(ServedProperties.REBASE_APPENDS))) {
            return null;
        }
        // An expired parent has later snapshots, and so fails as the first instant would.
        return state.snapshots().descendingMap().values().stream()
                .filter(snapshot -> Objects.equals(snapshot.id(), parent))
                .map(Snapshot::instant)
                .findFirst()
                .orElse(0L);
    }

    ClientFiles files(ObjectStore store, ImportPolicy policy, TableHeader table) {
        try {
            return Json.read("manifest", () -> ClientFiles.read(store, policy, new TablePaths(table.id()), snapshots));
        } catch (DamagedObjectException e) {
            throw ErrorCode.INVALID.error(e.getMessage(), e);
        }
    }

    Commit toCommit(NodeContext context, TableHeader table, ClientFiles files, @Nullable Long unchangedSince) {
        ParquetFiles parquet = context.parquet();
        List<ParquetSource> sources =
                context.scheduler().map(files.data(), PARALLEL_READS, file -> parquet.inspect(file, table.schema()));
        SnapshotTerms terms = new SnapshotTerms(snapshots.getLast().snapshotId(), summary.notes(), unchangedSince);
        return Commit.of(requestId(), new CatalogFiles(table.id(), sources, null, terms), true);
    }

    private String requestId() {
        return summary.requestId(snapshots.getLast().snapshotId());
    }
}
