package io.tidemark.engine.backup;

import io.tidemark.store.ObjectInfo;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** How the backup's notes differed from the cluster's at one look. No state names a note, so a listing decides. */
record Mirror(List<ObjectInfo> added, List<String> kept, List<String> gone) {
    /** The backup is listed first, so what another run brings meanwhile is not taken for gone. */
    static Mirror of(Copier copier, List<String> folders, Predicate<String> included) {
        Map<String, ObjectInfo> held = Copier.listing(copier.backup, folders);
        Map<String, ObjectInfo> present = Copier.listing(copier.cluster, folders);
        List<String> own = held.keySet().stream().filter(included).sorted().toList();
        return new Mirror(
                present.values().stream()
                        .filter(note -> included.test(note.location()) && !held.containsKey(note.location()))
                        .sorted(Comparator.comparing(ObjectInfo::location))
                        .toList(),
                own.stream().filter(present::containsKey).toList(),
                own.stream().filter(note -> !present.containsKey(note)).toList());
    }
}
