package io.tidemark.node.plan;

import io.tidemark.delta.DeltaSources;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.follow.Follower;
import io.tidemark.iceberg.follow.SourcePaths;
import io.tidemark.node.http.Fields;
import io.tidemark.store.ImportPolicy;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.SnapshotIds;
import io.tidemark.timeline.state.SnapshotInstants;
import io.tidemark.timeline.state.SourceSnapshot;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Finds the instant that has exactly the snapshot which an engine reads. */
record QueriedSnapshot(
        Server server, NodeContext node, ImportPolicy allowed, SourceId source, Fields request, long id) {
    private static final long DEFAULT_WAIT_MILLIS = 1000;

    record Found(TableState table, long at) {}

    Found in(TableState first) {

        TableState table = first.following() != null
                        && (!isBoundAsQueried(first) || instantIn(first).isEmpty())
                ? caughtUp(first)
                : first;
        long at = instantIn(table).orElseThrow(() -> unknown("has expired, is on a branch, or is another copy's"));
        if (table.following() instanceof Following following && !isSameCopy(table, following)) {
            throw unknown("is of another copy of the table");
        }
        if (table.following() != null && request.value("name_mapping").isPresent() && !isBoundAsQueried(table)) {
            throw unknown("is indexed under another name mapping");
        }
        if (Following.isOutdated(table, at)) {
            throw unknown("was indexed with other columns");
        }
        if (table.following() != null && !server.source(table).hasRightDeletes(at)) {
            throw unknown("has yet to be compared with its source");
        }
        return new Found(table, at);
    }

    /**
     * A new name mapping changes values with no new snapshot, and a Delta log that is put back to a backup uses its versions
     * again. Unless the request rules that out, only a look at the source can.
     */
    private boolean isBoundAsQueried(TableState table) {
        return !source.delta()
                && Objects.requireNonNull(table.following()).position() instanceof SourceSnapshot latest
                && request.optionalText("name_mapping")
                        .filter(mapping -> SourcePaths.isBoundBy(latest, mapping))
                        .isPresent();
    }

    private boolean isSameCopy(TableState table, Following following) {
        if (source.delta()) {
            return source.isFollowedBy(table, node.store(), allowed)
                    && request.optionalText("manifest_list")
                            .map(commit -> hasCommit(following, commit))
                            .orElse(true);
        }
        SourceSnapshot latest = Objects.requireNonNull(following.position());
        return request.optionalText("manifest_list")
                .filter(_ -> latest.id() == id)
                .map(SourcePaths.manifestListOf(latest)::equals)
                .orElseGet(() -> source.isFollowedBy(table, node.store(), allowed));
    }

    /** One path can name a table here and its copy at the engine's endpoint. */
    private boolean hasCommit(Following following, String fingerprint) {
        return Optional.ofNullable(following.position())
                .filter(latest -> latest.id() == id)
                .or(() -> node.sources().look(following.source()).find(id))
                .filter(version -> DeltaSources.fingerprintOf(version).equals(fingerprint))
                .isPresent();
    }

    private Optional<Long> instantIn(TableState table) {
        if (Following.lacksDeletes(table)) {
            return Optional.empty();
        }
        for (Snapshot snapshot : table.snapshots().descendingMap().values()) {
            if ((table.following() == null ? SnapshotIds.served(table, snapshot) : snapshot).id() == id) {
                return Optional.of(SnapshotInstants.toRead(table, snapshot.instant()))
                        .filter(at -> at >= table.horizon() && !Following.hasLost(table, at));
            }
        }
        return Optional.empty();
    }

    private TableState caughtUp(TableState table) {
        long millis = Math.min(request.integer("wait_ms", 0).orElse(DEFAULT_WAIT_MILLIS), Follower.PATIENCE.toMillis());
        CompletableFuture<TableState> catchUp = server.source(table).beginLatest();
        if (!node.scheduler().awaitWhileWanted(catchUp, Duration.ofMillis(millis))) {
            throw unknown("is not indexed yet");
        }
        return node.scheduler().await(catchUp);
    }

    private NoHelp unknown(String why) {
        return new NoHelp(NoHelp.Reason.SNAPSHOT_UNKNOWN, (source.delta() ? "Version " : "Snapshot ") + id + " " + why);
    }
}
