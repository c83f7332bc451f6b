package io.tidemark.engine.lookup;

import io.tidemark.core.CacheKey;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.NoRoomException;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Fanout;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.engine.liveness.TableView;
import io.tidemark.format.part.KeysRef;
import io.tidemark.format.part.Part;
import io.tidemark.format.tail.KeySetReader;
import io.tidemark.format.tail.RollingTail;
import io.tidemark.format.tail.StoredTail;
import io.tidemark.format.tail.TailBudget;
import io.tidemark.format.tail.TailIndex;
import io.tidemark.format.tail.TailLoader;
import io.tidemark.format.tail.TailSearch;
import io.tidemark.store.Slice;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.change.Committed;
import io.tidemark.timeline.state.SnapshotInstants;
import io.tidemark.timeline.state.Stamp;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.Tail;
import io.tidemark.timeline.state.TailCommit;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the views of one table on a server, and holds the tail that they share. */
final class TableViews {
    private static final Logger LOG = LoggerFactory.getLogger(TableViews.class);

    private record UnrecordedKey(Slice origin) implements CacheKey {}

    private final Readers readers;
    private final Fanout fanout;
    private final TableSource source;
    private final Recovery recovery;
    private final TailLoader tailLoader;
    private final TailLoader unrecordedLoader;
    private final RollingTail tail;
    private final StoredTail storedTail;
    private final long mostTailKeys;
    private final TailWait tailWait;

    TableViews(NodeContext context, Readers readers, TableSource source, Recovery recovery) {
        this.readers = readers;
        this.fanout = new Fanout(context.scheduler(), context.store());
        this.source = source;
        this.recovery = recovery;
        this.tailLoader = new TailLoader(readers.keySets(), source.freshHashes(), context.scheduler());
        this.unrecordedLoader = new TailLoader(readers.keySets(), context.scheduler());
        this.storedTail = new StoredTail(readers.keySets(), context.scheduler());
        this.mostTailKeys = context.settings().tailHeapKeys();
        this.tailWait = new TailWait(context.scheduler(), source, mostTailKeys);
        // Half as much again as one table may have. A lower setting is meant for each table, and so leaves this alone.
        long ofOne = Math.max(mostTailKeys, Settings.DEFAULT.tailHeapKeys());
        this.tail = new RollingTail(
                tailLoader, context.scheduler(), TailBudget.OF_PROCESS, Math.max(ofOne, ofOne + ofOne / 2));
    }

    Fanout fanout() {
        return fanout;
    }

    /** The view has a newer state if settling has overtaken this one. */
    TableView at(TableState state, long instant) {
        try {
            return withTail(state, instant);
        } catch (NoRoomException crowded) {
            try {
                return withTail(settled(state, instant, false), instant);
            } catch (NoRoomException still) {
                return Objects.requireNonNull(viewOf(this::inStore, state, instant));
            }
        }
    }

    /** The same rows by the deletes of the loaded state, while the keys that have been settled since are held. Otherwise the view itself. */
    TableView judgedBy(LoadedState loaded, TableView view) {
        if (!(loaded.rewind(view.state()) instanceof TableState rewound)
                || rewound.tail().keyCount() > mostTailKeys) {
            return view;
        }
        try {
            TableView earlier = viewOf(tailsOf(rewound), rewound, view.instant());
            return earlier == null ? view : earlier.withVectorsOf(loaded.state());
        } catch (TidemarkException e) {
            LOG.debug("The settled keys of table '{}' are not at hand, so its new deletes are read", rewound.name(), e);
            return view;
        }
    }

    /** Loads the tail before it is asked for, if there is room. */
    void warm(TableState state) {
        try {
            withTail(state, state.instant());
        } catch (NoRoomException crowded) {
            LOG.debug("The tail of table '{}' is left to its readers", state.name(), crowded);
        }
    }

    private TableView withTail(TableState state, long instant) {
        TableState first = state.tail().keyCount() > mostTailKeys
                ? tailWait.forRoom(settled(state, instant, false), instant)
                : state;
        TableView view = viewOf(tailsOf(first), first, instant);
        while (view == null) {
            TableState later = source.freshThrough(instant);
            view = viewOf(tailsOf(later), later, instant);
        }
        return view;
    }

    private @Nullable TableView viewOf(TableView.Tails tails, TableState state, long instant) {
        return TableView.of(readers, fanout, tails, mostTailKeys, state, SnapshotInstants.resolve(state, instant));
    }

    private TableView.Tails tailsOf(TableState state) {
        return (commits, after, through) -> search(commits, after, through, state);
    }

    private @Nullable TailSearch search(Tail commits, long after, long through, TableState state) {
        if (tailWait.isTooLong(commits, after, through)) {
            return inStore(commits, after, through);
        }
        long recorded = state.recordedThrough();
        // The tail that all reads share must not hear of an instant that may never be recorded.
        long lastRecorded = Objects.requireNonNullElse(commits.commits().floorKey(Math.min(through, recorded)), 0L);
        TailIndex keys = recorded < state.instant() && lastRecorded <= after
                ? TailIndex.EMPTY
                : (commits.keysMoved() instanceof Stamp moved ? tail.afterMove(moved.instant()) : tail)
                        .covering(after, lastRecorded, commits::keysBetween);
        if (keys == null) {
            return null;
        }
        if (recorded < through) {
            // The shared tail may have gone on by now, with other commits than this state's.
            keys = keys.continuedAfter(
                    lastRecorded,
                    commits.between(Math.max(after, recorded), through).stream()
                            .map(this::keysOfUnrecorded)
                            .toList());
        }
        return new TailSearch(keys, through, readers.keySets(), readers.scheduler());
    }

    /** Its objects belong to it alone. */
    private TailIndex keysOfUnrecorded(TailCommit commit) {
        return readers.cache()
                .get(
                        new UnrecordedKey(commit.parts().getFirst().slice()),
                        () -> unrecordedLoader.load(TailCommit.partsOf(List.of(commit))),
                        keys -> keys.keys() * TailBudget.BYTES_PER_KEY);
    }

    private TailSearch inStore(Tail commits, long after, long through) {
        return storedTail.search(commits.keysBetween(after, through), through);
    }

    /**
     * A state that is settled through the instant, if that can be had in a moment. Its rows then need no key to be known live.
     *
     * @param atAnyCost also if settling has to read the table's keys
     */
    TableState settled(TableState state, long instant, boolean atAnyCost) {
        return state.tail().unsettledBy(instant) && source.settle(instant, atAnyCost)
                ? source.freshThrough(instant)
                : state;
    }

    /** Starts the work again with a fresh state whenever cleanup takes an object from under it. */
    <T> T recovering(TableState first, long instant, Function<TableView, T> work) {
        TableState state = first;
        for (int attempt = 1; ; attempt++) {
            try {
                return work.apply(at(state, instant));
            } catch (DamagedObjectException damage) {
                if (attempt == ResumingRows.MAX_ATTEMPTS) {
                    throw damage;
                }
                state = recovery.after(damage, state, instant);
            }
        }
    }

    void expect(KeysRef keys, KeySetReader reader) {
        tailLoader.expect(keys, reader);
    }

    /** Begins to read the keys of these commits. */
    void expect(List<Change> unconfirmed) {
        unconfirmed.stream()
                .flatMap(change -> change instanceof Committed commit ? commit.parts().stream() : Stream.empty())
                .map(Part::keys)
                .filter(Objects::nonNull)
                .limit(TailLoader.MOST_EXPECTED)
                .forEach(tailLoader::expect);
    }
}
