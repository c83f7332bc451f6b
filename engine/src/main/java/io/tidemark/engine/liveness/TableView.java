package io.tidemark.engine.liveness;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Fanout;
import io.tidemark.format.tail.PartKeys;
import io.tidemark.format.tail.TailSearch;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.DeleteLog;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.Tail;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table at one instant, as one state describes it. A later state describes the same rows with other objects.
 *
 * @param vectorsOf an earlier state with the same delete log, whose vectors are read in place of those folded since
 */
public record TableView(
        Readers readers,
        Fanout fanout,
        TableState state,
        long instant,
        Liveness liveness,
        @Nullable TableState vectorsOf) {
    public TableView(Readers readers, Fanout fanout, TableState state, long instant, Liveness liveness) {
        this(readers, fanout, state, instant, liveness, null);
    }

    public TableView withVectorsOf(TableState earlier) {
        return new TableView(readers, fanout, state, instant, liveness, earlier);
    }

    /** Gives a search of the commits after one instant and up to another, or null if it has let go of some. */
    public interface Tails {
        @Nullable
        TailSearch covering(Tail tail, long after, long through);
    }

    /** Null if the state is too old for the tail. A server holds at most {@code mostKeys}. */
    public static @Nullable TableView of(
            Readers readers, Fanout fanout, Tails tails, long mostKeys, TableState state, long instant) {
        state.checkReadable(instant);
        // A lost file holds the tail back for good, so beyond a point only that file's reads wait for it.
        long after = state.tail().log().behind().isEmpty() || state.tail().keyCount() > mostKeys
                ? settledInstant(state)
                : beforeFirstCommit(state, 0);
        TableView view = of(readers, fanout, tails, state, instant, after);
        return view == null && after < settledInstant(state)
                ? of(readers, fanout, tails, state, instant, settledInstant(state))
                : view;
    }

    private static @Nullable TableView of(
            Readers readers, Fanout fanout, Tails tails, TableState state, long instant, long after) {
        Tail tail = state.tail();
        Long lastCommit = tail.commits().floorKey(instant);
        long lastWrite = lastCommit == null || lastCommit <= after ? 0 : lastCommit;
        TailSearch keys = tails.covering(tail, after, lastWrite);
        if (keys == null) {
            return null;
        }
        ToLongFunction<DataFile> settledThrough = file -> {
            // The successor that a repair gives such a file is as far behind, under another id.
            if ((tail.log().behind().containsKey(file.id())
                            || tail.log().settledThrough(file) < tail.log().floor())
                    && !tail.between(tail.log().settledThrough(file), Math.min(after, instant))
                            .isEmpty()) {
                throw behind(readers, state, file);
            }
            return tail.log().settledThrough(file);
        };
        return new TableView(
                readers,
                fanout,
                state,
                instant,
                new Liveness(
                        readers,
                        state.deleteKey(),
                        state.following() == null ? null : fanout,
                        new LoggedDeletes(List.copyOf(tail.log().runs().values()), instant),
                        new Liveness.Unsettled(
                                keys,
                                lastWrite,
                                settledThrough,
                                state.following() == null ? null : SourceScopes.of(state),
                                tail::ignoredIn)));
    }

    /** If the file still cannot be read, that is the better error. */
    private static TidemarkException behind(Readers readers, TableState state, DataFile file) {
        readers.parquet().open(file.source()).fetch(state.deleteKey(), new int[] {0});
        return ErrorCode.UNAVAILABLE.error("Settling could not read "
                + file.source().location() + ". It tries again every minute, and at once on `tidemark compact`.");
    }

    /** A view's tail has every commit after this instant. Only files that are behind need earlier ones. */
    public static long settledInstant(TableState state) {
        DeleteLog log = state.tail().log();
        return beforeFirstCommit(state, log.behind().isEmpty() ? 0 : log.floor());
    }

    private static long beforeFirstCommit(TableState state, long after) {
        Long first = state.tail().commits().higherKey(after);
        return first == null ? state.instant() : first - 1;
    }

    /** Null unless the file is in the table at this instant. */
    @Nullable
    public DataFile file(long id) {
        DataFile file = state.file(id);
        return file != null && file.visibleAt(instant) ? beforeFolding(file) : null;
    }

    private DataFile beforeFolding(DataFile file) {
        return vectorsOf != null
                        && file.vector() != null
                        && vectorsOf.file(file.id()) instanceof DataFile earlier
                        && earlier.foldedThrough() < file.foldedThrough()
                ? file.withDeletesOf(earlier)
                : file;
    }

    /** Whether the file is in the table, and known to come from a commit that superseded its keys' earlier rows. */
    public boolean hasUpserts(long id) {
        return file(id) != null && hadUpserts(id);
    }

    /** The same at any instant at which the file is in the table. */
    public boolean hadUpserts(long id) {
        return state.file(id) instanceof DataFile file
                && state.history().get(file.addedAt()) instanceof Event event
                && event.kind() == Event.Kind.COMMIT
                && event.ignored() == 0;
    }

    /** The files in the table at this instant, in id order. */
    public Stream<DataFile> filesFrom(long fileId) {
        return state.retainedFiles(fileId, Long.MAX_VALUE).filter(file -> file.visibleAt(instant));
    }

    /** The file that a part of a commit added, even if it has been removed since. Null for deletes, or once expired. */
    @Nullable
    public DataFile fileOf(PartKeys part) {
        return state.files().addedBy(part) instanceof DataFile file ? state.file(file.id()) : null;
    }
}
