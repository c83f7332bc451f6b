package io.tidemark.iceberg.read;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.iceberg.metadata.IcebergView;
import io.tidemark.store.Restarts;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.SnapshotIds;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A table as an Iceberg client asked for it: {@code name} for the latest snapshot, or {@code name@instant}.
 *
 * @param snapshots the retained ones, up to the one that is current for this client
 */
public record CatalogTable(
        TableState state,
        TableReader reader,
        IcebergView iceberg,
        NavigableMap<Long, Snapshot> snapshots,
        Restarts restarts) {
    private static final Pattern AT_INSTANT = Pattern.compile("(.+)@([0-9]{1,18})");

    /** Without its instant. */
    public static String nameIn(String asked) {
        Matcher pinned = AT_INSTANT.matcher(asked);
        return pinned.matches() ? pinned.group(1) : asked;
    }

    public static CatalogTable open(Server server, String name) {
        Matcher pinned = AT_INSTANT.matcher(name);
        TableState state = server.table(nameIn(name));
        long at = pinned.matches() ? Long.parseLong(pinned.group(2)) : state.instant();
        if (state.following() instanceof Following following) {
            throw ErrorCode.INVALID.error("Cannot describe table '" + state.name() + "' at an instant: it follows "
                    + following.source() + ". Ask for one of that table's snapshots.");
        }
        state.checkReadable(at);
        return new CatalogTable(
                state,
                server.reader(state),
                new IcebergView(state.schema(), state.header().properties()),
                state.snapshots().headMap(at, true),
                server.restarts());
    }

    public Optional<Snapshot> current() {
        return snapshots.descendingMap().values().stream().findFirst().map(stored -> SnapshotIds.served(state, stored));
    }

    /** Oldest first. */
    List<Snapshot> listedTo(Audience audience) {
        return audience.listed(state, snapshots.descendingMap().sequencedValues()).stream()
                .map(stored -> SnapshotIds.served(state, stored))
                .toList();
    }

    /** Never by its instant, which may be the id of an earlier table's snapshot. */
    public static Optional<Snapshot> withId(TableState state, long id) {
        return state.snapshots().descendingMap().values().stream()
                .map(stored -> SnapshotIds.served(state, stored))
                .filter(snapshot -> snapshot.id() == id)
                .findFirst();
    }

    public Optional<Snapshot> find(long id) {
        return Optional.of(withId(state, id)
                .orElseThrow(() -> ErrorCode.EXPIRED.error("Cannot find snapshot " + id + " of table '" + state.name()
                        + "': it has expired, or it is from before the table was made again or restored")));
    }

    /** The last instant with the snapshot's content, and so the last of them to expire. */
    long lastInstantOf(Snapshot snapshot) {
        Long next = state.snapshots().higherKey(snapshot.instant());
        return next == null ? state.instant() : next - 1;
    }
}
