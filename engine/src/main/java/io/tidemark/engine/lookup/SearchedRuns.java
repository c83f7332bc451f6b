package io.tidemark.engine.lookup;

import io.tidemark.core.CacheKey;
import io.tidemark.core.ReadCache;
import io.tidemark.engine.liveness.TableView;
import io.tidemark.format.part.TablePaths;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.StoredRun;
import io.tidemark.timeline.state.TableState;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;

/** The runs that lookups at one instant must search, and how many more the tail stands in for. */
record SearchedRuns(List<StoredRun> runs, int spared) {
    private static final int BYTES_PER_RUN = 8;

    private record Key(TablePaths origin, long index, boolean afterTail) implements CacheKey {}

    /** The cache must not keep a state that its server has left. */
    private record Latest(WeakReference<TableState> state, WeakReference<Index> index, SearchedRuns runs) {}

    /** @param afterTail for record keys that the tail has been asked for */
    static SearchedRuns of(TableView view, Index index, boolean afterTail) {
        TableState state = view.state();
        if (view.instant() != state.instant()) {
            return choose(view, index, afterTail);
        }
        ReadCache cache = view.readers().cache();
        Key key = new Key(state.paths(), index.id(), afterTail);
        if (cache.ifPresent(key) instanceof Latest latest
                && latest.state().refersTo(state)
                && latest.index().refersTo(index)) {
            return latest.runs();
        }
        SearchedRuns chosen = choose(view, index, afterTail);
        cache.put(
                key,
                new Latest(new WeakReference<>(state), new WeakReference<>(index), chosen),
                (long) BYTES_PER_RUN * chosen.runs.size());
        return chosen;
    }

    private static SearchedRuns choose(TableView view, Index index, boolean afterTail) {
        TailedRuns tailed = new TailedRuns(view.state(), view.readers().cache());
        RunLives lives = new RunLives(view.state(), view.readers().cache());
        List<StoredRun> runs = new ArrayList<>();
        int spared = 0;
        for (StoredRun stored : index.coverage().runs().values()) {
            if (!lives.spans(index, stored, view.instant())) {
                continue;
            }
            if (afterTail && tailed.holds(index, stored)) {
                spared++;
            } else {
                runs.add(stored);
            }
        }
        return new SearchedRuns(List.copyOf(runs), spared);
    }
}
