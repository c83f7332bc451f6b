package io.tidemark.simulation.check;

import io.tidemark.simulation.world.Violation;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.VectorRef;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Checks that cleanup reaches the rows that plans have copied. */
final class RowCopies {
    private final ObjectStore objects;

    /** A late copy of a put can bring one back, so it is enough that it was deleted once. */
    private final Set<String> deleted = new HashSet<>();

    RowCopies(ObjectStore objects) {
        this.objects = objects;
    }

    void deleting(TableState state, String location) {
        if (location.startsWith(state.paths().plans())) {
            deleted.add(location);
        }
    }

    /** A round of cleanup that succeeds must delete the copies of every instant that had expired before it. */
    void check(TableState before, Runnable cleanup) {
        String start = startOfNames(before);
        List<String> expired = objects.list(before.paths().plans(), Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .filter(location -> (location.startsWith(start)
                                && Long.parseLong(location.substring(
                                                start.length(), location.indexOf('-', start.length())))
                                        < before.horizon())
                        || (location.startsWith(before.paths().plans() + "copy-") && !isOfALiveFile(before, location)))
                .toList();
        cleanup.run();
        expired.forEach(location -> Violation.unless(
                deleted.contains(location), () -> location + " has rows of an expired instant, and cleanup left it"));
    }

    /** Whether it is the copy of a file that the table has, with no row that is dead at every instant. */
    static boolean isOfALiveFile(TableState state, String location) {
        String start = state.paths().plans() + "copy-";
        if (!location.startsWith(start)) {
            return false;
        }
        String[] parts = location.substring(start.length()).split("-", -1);
        return state.file(Long.parseLong(parts[0])) instanceof DataFile file
                && (file.deadRows() <= Integer.parseInt(parts[2])
                        || Math.max(file.foldedThrough(), VectorRef.deletedAt(file)) > state.horizon());
    }

    private static String startOfNames(TableState state) {
        return state.paths().plans() + "rows-";
    }
}
