package io.tidemark.engine.backup;

import io.tidemark.store.ObjectInfo;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the rot among a table's copies that no run has checked, as in a backup of 0.6.0. A run that is cut loses little of that work. */
record UncheckedCopies(Copier copier, RunNotes notes) {
    private static final long BYTES_BETWEEN_NOTES = 1L << 30;

    /** @param heldSlot that of the backup's checkpoint */
    Set<String> damagedAmong(Stream<ObjectInfo> copies, TableState state, long heldSlot) {
        int checked = notes.checkedShares(heldSlot);
        Map<Integer, List<ObjectInfo>> byShare = copies.filter(copy -> shareOf(copy) >= checked)
                .sorted(Comparator.comparing(ObjectInfo::location))
                .collect(Collectors.groupingBy(UncheckedCopies::shareOf, TreeMap::new, Collectors.toList()));
        Soundness check = new Soundness(
                state, byShare.values().stream().flatMap(List::stream).toList(), copier.scheduler);
        Set<String> damaged = new HashSet<>();
        List<ObjectInfo> batch = new ArrayList<>();
        for (int share = checked; share < RunNotes.ALL_SHARES; share++) {
            batch.addAll(byShare.getOrDefault(share, List.of()));
            if (share + 1 == RunNotes.ALL_SHARES
                    || batch.stream().mapToLong(ObjectInfo::size).sum() >= BYTES_BETWEEN_NOTES) {
                damaged.addAll(copier.checkCopies(batch, check).damaged().keySet());
                batch.clear();
                if (damaged.isEmpty()) {
                    notes.noteChecked(heldSlot, share + 1);
                }
            }
        }
        return damaged;
    }

    private static int shareOf(ObjectInfo copy) {
        return Math.floorMod(copy.location().hashCode(), RunNotes.ALL_SHARES);
    }
}
