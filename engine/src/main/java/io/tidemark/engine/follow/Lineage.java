package io.tidemark.engine.follow;

import io.tidemark.engine.source.SourceHead;
import io.tidemark.timeline.state.SourceSnapshot;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Which snapshots lie between the last one followed and the source's current one. */
final class Lineage {
    private Lineage() {}

    /** Oldest first. After a rollback they begin with its target. Empty if the source's history no longer reaches back. */
    static List<SourceSnapshot> since(SourceSnapshot position, SourceHead head) {
        List<SourceSnapshot> newestFirst = new ArrayList<>();
        for (Iterator<SourceSnapshot> older = ancestors(head).iterator(); older.hasNext(); ) {
            SourceSnapshot ancestor = older.next();
            newestFirst.add(ancestor);
            if (ancestor.parentId() == position.id()) {
                return newestFirst.reversed();
            }
        }
        // Writers' clocks choose only which snapshots get an instant, never what an instant holds.
        for (int i = 0; i < newestFirst.size(); i++) {
            SourceSnapshot ancestor = newestFirst.get(i);
            if (ancestor.timeMillis() <= position.timeMillis() || ancestor.parentId() == SourceSnapshot.NO_ID) {
                return newestFirst.subList(0, i + 1).reversed();
            }
        }
        return List.of();
    }

    /** The earliest ancestor of the current snapshot that the source still has. */
    static SourceSnapshot oldest(SourceHead head) {
        return ancestors(head).toList().getLast();
    }

    /** Newest first, beginning with the current snapshot. */
    private static Stream<SourceSnapshot> ancestors(SourceHead head) {
        return Stream.iterate(
                        Optional.of(head.current()),
                        Optional::isPresent,
                        child -> head.find(child.orElseThrow().parentId()))
                .map(Optional::orElseThrow);
    }
}
