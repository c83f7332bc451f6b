package io.tidemark.engine.follow;

import io.tidemark.core.TidemarkException;
import io.tidemark.engine.source.Difference;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.store.ObjectStore;
import java.util.List;

/**
 * Where to try next among the snapshots after one that could not be read.
 *
 * @param turns oldest first, and ending with the current snapshot
 */
record Survivors(Workers workers, ObjectStore store, String layout, List<Turn> turns) {
    private static final int MOST_STEPS = 128;
    private static final int LOOKS_AT_ONCE = 32;

    /** It walks back from the newest, since a snapshot is whole if the next one is, and the files that it dropped are still there. */
    int firstWhole() {
        int whole = turns.size() - 1;
        int steps = Math.min(MOST_STEPS, whole);
        while (steps > 0) {
            if (lostNothing(turns.subList(whole - steps, whole + 1))) {
                whole -= steps;
                steps = Math.min(steps, whole);
            } else {
                steps /= 2;
            }
        }
        return whole;
    }

    int firstNotDescendedFrom(Turn failed) {
        int first = 0;
        for (Turn parent = failed;
                first < turns.size() - 1
                        && turns.get(first).snapshot().parentId()
                                == parent.snapshot().id();
                first++) {
            parent = turns.get(first);
        }
        return first;
    }

    private boolean lostNothing(List<Turn> some) {
        try {
            List<Difference> changes = workers.run(
                            new FindChanges(
                                    layout, some.stream().map(Turn::snapshot).toList()),
                            true)
                    .list();
            return changes.size() == some.size() - 1 && changes.stream().allMatch(this::leftItsFiles);
        } catch (TidemarkException e) {
            if (!Mirror.liesInSource(e)) {
                throw e;
            }
            return false;
        }
    }

    /** A sample will do, since a source deletes the files that one commit dropped together. */
    private boolean leftItsFiles(Difference change) {
        List<SourceFile> dropped = change.removed().stream()
                .filter(SourceFile::holdsRows)
                .limit(LOOKS_AT_ONCE)
                .toList();
        return !workers.scheduler()
                .map(dropped, LOOKS_AT_ONCE, file -> store.stat(file.location()).isPresent())
                .contains(false);
    }
}
