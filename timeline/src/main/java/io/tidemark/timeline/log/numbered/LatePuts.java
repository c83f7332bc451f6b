package io.tidemark.timeline.log.numbered;

import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.log.LogNames;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Keeps a put that is still on its way from bringing erased values back. A trim leaves a stub in the place of each slot that
 * has a mark, and of its draft and its copy. All their puts are conditional, and so fail.
 *
 * <pre>
 * copies/late/MILLIS-TOKEN-N  a put for slot N, which follows that token, may have got no answer
 * </pre>
 *
 * Marks and stubs have the bytes of a claim. See journal/bugs/a-late-put-brought-an-erased-value-back.md.
 */
final class LatePuts {
    /** Earlier nodes would take a stub for damage. */
    private static final int FEATURE_LEVEL = 6;

    /** A store refuses a signature after a quarter of this. */
    private static final Duration LONGEST_WAY = Duration.ofHours(1);

    private record Mark(String location, long millis, String token, long slot) {}

    private final ObjectStore store;
    private final NumberedLog log;
    private final String folder;

    LatePuts(ObjectStore store, NumberedLog log) {
        this.store = store;
        this.log = log;
        this.folder = log.nearWitness().folder() + SlotCopies.FOLDER + "late/";
    }

    /** In a folder no put outlives its process, which deletes a late one itself. */
    boolean mayFollow(TableState state) {
        return state.header().level() >= FEATURE_LEVEL && !log.nearWitness().isNear();
    }

    /** Returns the mark's name. */
    String mark(long millis, String previousToken, long slot) {
        String name = folder + millis + "-" + previousToken + "-" + LogNames.digits(slot);
        store.putIfAbsent(name, SlotCopies.CLAIM);
        return name;
    }

    void unmark(String name) {
        store.delete(List.of(name));
    }

    /**
     * For a trim, once it has raised the boundary. A mark lasts until there is a much later one, so this needs no clock.
     *
     * @param listed the slots that it has found between those two
     * @return the names of the slots that must stay
     */
    Set<String> leaveStubs(long afterSlot, long throughSlot, List<ObjectInfo> listed) {
        if (log.nearWitness().isNear()) {
            return Set.of();
        }
        List<Mark> marks = store.list(folder, Integer.MAX_VALUE).stream()
                .map(found -> parse(found.location()))
                .filter(mark -> afterSlot < mark.slot && mark.slot <= throughSlot)
                .toList();
        long lapsed = marks.stream().mapToLong(Mark::millis).max().orElse(0) - LONGEST_WAY.toMillis();
        Set<String> stubs = listed.stream()
                .filter(LatePuts::isStub)
                .map(ObjectInfo::location)
                .collect(Collectors.toSet());
        for (Mark mark : marks) {
            String draft = log.stalledSlots().draftName(mark.token, mark.slot);
            if (mark.millis < lapsed) {
                store.delete(List.of(draft, mark.location));
            } else if (!stubs.contains(log.slot(mark.slot))) {
                // The slot's comes last, since it says that the others are there.
                List.of(draft, log.copies().name(mark.slot), log.slot(mark.slot))
                        .forEach(name -> store.put(name, SlotCopies.CLAIM));
            }
        }
        return marks.stream()
                .filter(mark -> mark.millis >= lapsed)
                .map(mark -> log.slot(mark.slot))
                .collect(Collectors.toSet());
    }

    static boolean isStub(ObjectInfo slot) {
        return slot.size() == SlotCopies.CLAIM.length;
    }

    private Mark parse(String location) {
        String name = location.substring(folder.length());
        int first = name.indexOf('-', 1);
        return new Mark(
                location,
                Long.parseLong(name.substring(0, first)),
                name.substring(first + 1, name.lastIndexOf('-')),
                LogNames.number(location));
    }
}
