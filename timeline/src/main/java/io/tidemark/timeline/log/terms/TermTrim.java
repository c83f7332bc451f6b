package io.tidemark.timeline.log.terms;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.store.ListPage;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Deletes the slots of old segments, and overwrites their fences to destroy the keys. It leaves two kinds of mark in a segment:
 *
 * <ul>
 *   <li>{@code kept} comes before any older fence is overwritten. If that hides a segment from a reader's first listing, its second
 *       shows this later one, whatever the next trim hides.
 *   <li>{@code swept} says that no older segment that can have a slot has a key, so that the lasting names need no listing.
 * </ul>
 */
record TermTrim(TermLog log, ObjectStore store) {
    private static final int NAMES_PER_LISTING = 1000;

    /** See {@link TermLog#trimThrough}. */
    boolean through(long checkpointSlot, boolean sweeps) {
        Top top = log.list(TermLog.NAMES_TO_READ);
        if (top.last() == null) {
            return false;
        }
        if (!top.endsWithASlot() && !log.top().confirms(top)) {
            throw ErrorCode.UNAVAILABLE.error("Cannot trim " + log.locationOf("") + " while it changes its sequencer");
        }
        Fence kept = log.readFence(top.last(), top);
        while (kept != null && kept.segment().firstSlot() > checkpointSlot + 1) {
            kept = kept.previous() == null ? null : log.readFence(kept.previous(), top);
        }
        if (kept == null) {
            return true;
        }
        for (Segment segment : chainBefore(kept, top).reversed()) {
            erase(store.list(log.locationOf(segment.folder()), Integer.MAX_VALUE), kept.segment());
        }
        if (sweeps) {
            List<ObjectInfo> older = before(kept.segment());
            erase(older, kept.segment());
            if (older.size() > NAMES_PER_LISTING) {
                log.putOnce(kept.segment().sweptMark(), Fence.blank());
            }
        }
        return true;
    }

    boolean findsKeysBefore(Segment segment) {
        return before(segment).stream().anyMatch(this::hasAKey);
    }

    /** Newest first. They are erased from the other end, so that a trim which is cut short leaves no key behind a destroyed one. */
    private List<Segment> chainBefore(Fence kept, Top top) {
        List<Segment> older = new ArrayList<>();
        for (Segment next = kept.previous(); next != null; ) {
            try {
                Fence fence = log.readFence(next, top);
                if (fence == null) {
                    break;
                }
                older.add(next);
                next = fence.previous();
            } catch (DamagedObjectException needless) {
                older.add(next);
                next = null;
            }
        }
        return older;
    }

    /** The objects of older segments, at least as far as an earlier sweep's mark. */
    private List<ObjectInfo> before(Segment segment) {
        List<ObjectInfo> older = new ArrayList<>();
        for (String from = ListPage.after(log.locationOf(segment.folder() + "~")); from != null; ) {
            ListPage page = store.page(log.locationOf(""), from, NAMES_PER_LISTING);
            older.addAll(page.objects());
            from = page.objects().stream().anyMatch(this::isASweptMark) ? null : page.next();
        }
        return older;
    }

    /** It leaves a fence's name alone that is not listed, since a stalled put may have locked it. No slot follows such a fence. */
    private void erase(List<ObjectInfo> listed, Segment kept) {
        store.delete(listed.stream()
                .map(ObjectInfo::location)
                .filter(location -> log.slotAt(location).isPresent())
                .toList());
        List<ObjectInfo> keys = listed.stream().filter(this::hasAKey).toList();
        if (!keys.isEmpty()) {
            log.putOnce(kept.keptMark(), Fence.blank());
        }
        keys.reversed().forEach(fence -> store.put(fence.location(), Fence.blank()));
    }

    private boolean hasAKey(ObjectInfo found) {
        return found.size() != Fence.blank().length
                && parse(found)
                        .filter(name -> name.slot() == 0
                                && !name.isMark()
                                && name.segment().kind() != Segment.Kind.BALLOT)
                        .isPresent();
    }

    private boolean isASweptMark(ObjectInfo found) {
        return parse(found)
                .filter(name -> name.segment().sweptMark().equals(log.nameOf(found)))
                .isPresent();
    }

    private Optional<Segment.Name> parse(ObjectInfo found) {
        return Segment.parse(log.nameOf(found));
    }
}
