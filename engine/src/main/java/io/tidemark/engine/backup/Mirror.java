package io.tidemark.engine.backup;

import io.tidemark.store.ObjectInfo;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** How the backup's notes differed from the cluster's at one look. No state names a note, so a listing decides. */
record Mirror(Copier copier, List<ObjectInfo> added, List<String> gone) {
    /** The backup is listed first, so what another run brings meanwhile is not taken for gone. */
    static Mirror of(Copier copier, List<String> folders, Predicate<String> included) {
        Map<String, ObjectInfo> held = Copier.listing(copier.backup, folders);
        Map<String, ObjectInfo> present = Copier.listing(copier.cluster, folders);
        return new Mirror(
                copier,
                present.values().stream()
                        .filter(note -> included.test(note.location()) && !held.containsKey(note.location()))
                        .sorted(Comparator.comparing(ObjectInfo::location))
                        .toList(),
                held.keySet().stream()
                        .filter(note -> included.test(note) && !present.containsKey(note))
                        .sorted()
                        .toList());
    }

    /** Returns false if one has been deleted or replaced since. */
    boolean copyAdded() {
        return copier.copy(added).size() == added.size();
    }

    void removeGone() {
        copier.remove(gone);
    }
}
