package io.tidemark.migrate;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.cluster.server.SourceDoubts;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.TableState;
import java.util.Optional;
import java.util.stream.Stream;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/**
 * A sequencer or a worker of 0.5.0 takes a Delta partition's time with no zone for UTC. So until a follower has checked the table at a
 * level that has no such nodes, each server looks at the files that are added, and refuses the instants that have such a one.
 */
final class GuessedZones extends ChainedDoubts {
    private final Means means;
    private final Roaring64NavigableMap guessed = new Roaring64NavigableMap();

    /** Those that were removed before this server saw them, and so keep only the value, in which a guess looks like a real UTC. */
    private final Roaring64NavigableMap unknown = new Roaring64NavigableMap();

    private long nextId;
    private volatile long checkedFrom = Long.MAX_VALUE;

    GuessedZones(Means means, SourceDoubts others) {
        super(others);
        this.means = means;
    }

    private boolean mayBeIn(TableState table) {
        if (table.instant() >= checkedFrom
                || !(table.following() instanceof Following following
                        && following.source().delta())
                || timesIn(table).findAny().isEmpty()) {
            return false;
        }
        if (table.header().level() >= AllMigrations.SEARCHED_LEVEL
                && !means.sources().mayHaveMisread(table)) {
            checkedFrom = table.instant();
            return false;
        }
        return true;
    }

    private synchronized Optional<TidemarkException> objection(TableState table, long instant) {
        table.files()
                .between(nextId, Math.max(nextId, table.files().nextId()), FileQuery.with(FileTrait.WITH_PATH_VALUES))
                .filter(file -> hasATime(table, file))
                .forEach(file -> {
                    if (file.removed()) {
                        unknown.addLong(file.id());
                    } else if (means.sources().hasTimeWithNoZone(table, file)) {
                        guessed.addLong(file.id());
                    }
                });
        nextId = Math.max(nextId, table.files().nextId());
        if (areAnyAt(guessed, table, instant)) {
            return Optional.of(
                    ErrorCode.NOT_READY.error(
                            "Table '" + table.name()
                                    + "' has a partition whose time names no zone, which release 0.5.0 has taken for UTC. Once every node is"
                                    + " upgraded, run `tidemark follow` with --zone, such as --zone UTC. The table keeps its indexes."));
        }
        return areAnyAt(unknown, table, instant)
                ? Optional.of(ErrorCode.UNAVAILABLE.error(
                        "Release 0.5.0 may have taken a partition's time for UTC at instant " + instant + " of table '"
                                + table.name() + "', which will expire. Read a later one."))
                : Optional.empty();
    }

    private static boolean hasATime(TableState table, DataFile file) {
        return timesIn(table).map(Column::id).anyMatch(file.source().binding().constants()::containsKey);
    }

    private static Stream<Column> timesIn(TableState table) {
        return table.schema().columns().stream().filter(column -> column.type() == Type.Primitive.TIMESTAMPTZ);
    }

    private static boolean areAnyAt(Roaring64NavigableMap ids, TableState table, long instant) {
        return ids.stream()
                .anyMatch(id -> table.files().removedAt(id) > instant
                        && table.file(id) instanceof DataFile file
                        && file.visibleAt(instant));
    }

    @Override
    void requireNone(TableState table, long instant) {
        if (mayBeIn(table) && objection(table, instant).orElse(null) instanceof TidemarkException refusal) {
            throw refusal;
        }
    }

    @Override
    public boolean areRight(TableState state, long instant) {
        return !(mayBeIn(state) && objection(state, instant).isPresent()) && super.areRight(state, instant);
    }
}
