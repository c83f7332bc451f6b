package io.tidemark.migrate;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.cluster.server.SourceDoubts;
import io.tidemark.engine.command.Leadership;
import io.tidemark.engine.follow.Retyping;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.format.schema.Schema;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Release 0.5.0 took an Iceberg column that lost its default for a new one, and kept the snapshots that had the default. The follower
 * expires them at its first look, for which a read of the past does not wait. So until the table is migrated, each server looks itself.
 */
final class LostDefaults extends ChainedDoubts {
    /** It holds until the table's columns change, since later snapshots have these. */
    private record Verdict(Schema columns, long lastOutdated) {}

    private final Means means;
    private volatile @Nullable Verdict verdict;

    LostDefaults(Means means, SourceDoubts others) {
        super(others);
        this.means = means;
    }

    static void expire(Leadership leadership) {
        TableState table = leadership.term().state();
        if (mayBeIn(table)) {
            SourceHead head = leadership
                    .term()
                    .node()
                    .sources()
                    .look(Objects.requireNonNull(table.following()).source());
            if (lastOutdated(table, head.seenBy(table)) >= 0) {
                leadership.follower().catchUp(Duration.ofDays(1));
            }
        }
    }

    private static boolean mayBeIn(TableState table) {
        return table.header().level() < AllMigrations.SEARCHED_LEVEL
                && table.following() instanceof Following following
                && !following.source().delta()
                && table.snapshots().size() > 1;
    }

    /** The instant of the last snapshot that has other values than today's columns give it, or -1. */
    private static long lastOutdated(TableState table, SourceHead head) {
        return table.snapshots().descendingMap().values().stream()
                .filter(snapshot -> head.schemaOfFollowed(snapshot.id())
                        .filter(then -> Retyping.between(then, head))
                        .isPresent())
                .mapToLong(snapshot -> snapshot.instant())
                .findFirst()
                .orElse(-1);
    }

    @Override
    void requireNone(TableState table, long instant) {
        if (!mayBeIn(table) || instant >= table.snapshots().lastKey()) {
            return;
        }
        Verdict known = verdict;
        if (known == null || !known.columns().equals(table.schema())) {
            known = new Verdict(table.schema(), lastOutdated(table, means.look()));
            verdict = known;
        }
        if (table.snapshots().floorKey(instant) instanceof Long snapshot && snapshot <= known.lastOutdated()) {
            throw ErrorCode.EXPIRED.error("Instant " + instant + " has expired: the source of table '" + table.name()
                    + "' has since changed the default or the type of a column");
        }
    }
}
