package io.tidemark.engine.backup;

import io.tidemark.engine.job.NamedObject;
import io.tidemark.engine.job.NamedObjects;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.TableState;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The objects that a table needs to go on from a state. */
final class Contents {
    private static final FileQuery IN_STORE = FileQuery.without(FileTrait.OUTSIDE_STORE);

    /** A file and its sidecar. */
    private static final int OBJECTS_PER_FILE = 2;

    private Contents() {}

    /** Throws {@code too_large} if this, and the listings that it is compared with, would not fit the heap. */
    static Set<String> of(TableState state) {
        state.requireListable(
                OBJECTS_PER_FILE * state.files().matching(IN_STORE).count());
        return Stream.concat(described(state).flatMap(NamedObject::locations), claimsOfFormerNames(state))
                .collect(Collectors.toCollection(HashSet::new));
    }

    /** A read at such a name needs its claim. Those that no read was given have none. */
    private static Stream<String> claimsOfFormerNames(TableState state) {
        return state.snapshots().values().stream()
                .filter(_ -> !state.header().dropped())
                .flatMap(snapshot -> snapshot.formerNames().stream())
                .map(state.paths()::claimOf);
    }

    static Stream<NamedObject> described(TableState state) {
        return state.header().dropped()
                ? Stream.empty()
                : Stream.concat(NamedObjects.described(state, IN_STORE), NamedObjects.ofRunningJobs(state));
    }
}
