package io.tidemark.core;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The claims that wait for room in a {@link Heap}, the eldest first. Work that holds nothing yet never passes an elder of its
 * account. Work that holds some takes what fits, since the elder may be waiting for it to end. The heap's lock guards it.
 */
public final class HeapQueue {
    /** Up to here a share or a growing claim does not queue behind large ones. */
    private static final long SMALL_BYTES = 4 << 20;

    /** What reading a usual file takes. A lead gets it even of a full heap, whose holders may be waiting for that very file. */
    private static final long USUAL_BYTES = 48 << 20;

    /** What a claim may have when its account is short. */
    public enum Rule {
        /** Only what its account has free. */
        SHARE,
        /** Work whose need is known. The only holder of an account may have more than its size. */
        TURN,
        /**
         * Work that finds out its need as it goes. Those that fill an account together would wait for each other, so one of them
         * leads: it grows outside the account until it ends, and then the eldest of the rest does.
         */
        GROWTH
    }

    /** Claims of the lead's thread lead too, since one cannot end while the other waits. */
    private record Lead(Heap.Claim claim, Thread thread) {}

    /** One claim's wish for more. Closing it leaves the queue, and gives back nothing that was granted. */
    public final class Place implements AutoCloseable {
        private final Heap.Claim claim;
        private final long wanted;
        private final Rule rule;
        private final Thread thread = Thread.currentThread();
        private final CompletableFuture<Boolean> granted = new CompletableFuture<>();
        private volatile long moves;

        private Place(Heap.Claim claim, long wanted, Rule rule) {
            this.claim = claim;
            this.wanted = wanted;
            this.rule = rule;
        }

        public CompletableFuture<Boolean> granted() {
            return granted;
        }

        /** It rises whenever work ahead of it gets on. */
        long moves() {
            return moves;
        }

        @Override
        public void close() {
            if (!granted.isDone()) {
                heap.change(() -> waiting.remove(this));
            }
        }
    }

    private final Heap heap;
    private final List<Place> waiting = new ArrayList<>();
    private final Map<HeapAccount, Lead> leads = new EnumMap<>(HeapAccount.class);
    private long arrivals;

    HeapQueue(Heap heap) {
        this.heap = heap;
    }

    Place join(Heap.Claim claim, long wanted, Rule rule) {
        Place place = new Place(claim, wanted, rule);
        heap.change(() -> {
            if (claim.bytes() == 0) {
                claim.arrival = ++arrivals;
            }
            waiting.add(place);
            waiting.sort(Comparator.comparingLong(one -> one.claim.arrival));
        });
        return place;
    }

    int length() {
        return waiting.size();
    }

    /** Raises each claim that may now have what it wants. Returns whom to tell, which is done outside the lock. */
    List<CompletableFuture<Boolean>> admit() {
        if (waiting.isEmpty()) {
            return List.of();
        }
        List<CompletableFuture<Boolean>> admitted = new ArrayList<>();
        Set<HeapAccount> blocked = EnumSet.noneOf(HeapAccount.class);
        for (Iterator<Place> places = waiting.iterator(); places.hasNext(); ) {
            Place place = places.next();
            Heap.Claim claim = place.claim;
            if (place.wanted <= claim.bytes() || admits(place, claim.bytes() > 0 || !blocked.contains(claim.account))) {
                places.remove();
                claim.add(Math.max(0, place.wanted - claim.bytes()));
                admitted.add(place.granted);
                if (place.wanted > SMALL_BYTES) {
                    noteMove(claim.account, claim.arrival);
                }
            } else {
                blocked.add(claim.account);
            }
        }
        return admitted;
    }

    /** After each change of a claim. */
    void noteChange(Heap.Claim claim) {
        Lead lead = leads.get(claim.account);
        if (lead != null) {
            if (lead.claim().equals(claim)) {
                noteMove(claim.account, 0);
            }
            if (lead.claim().bytes() == 0 || heap.heldOf(claim.account) <= heap.sizeOf(claim.account)) {
                leads.remove(claim.account);
            }
        }
    }

    private void noteMove(HeapAccount account, long fromArrival) {
        for (Place place : waiting) {
            if (place.claim.account == account && place.claim.arrival >= fromArrival) {
                place.moves = place.moves() + 1;
            }
        }
    }

    /** @param next no elder is in its way */
    private boolean admits(Place place, boolean next) {
        HeapAccount account = place.claim.account;
        long more = place.wanted - place.claim.bytes();
        return switch (place.rule) {
            case SHARE -> (next || place.wanted <= SMALL_BYTES) && more <= heap.freeOf(account);
            case TURN -> next && more <= heap.freeOf(place.claim.hasRivals() ? account : account.parent);
            case GROWTH -> fitsBesideTheLead(place, more, next) || takesTheLead(place, more, next);
        };
    }

    /** Small work has half as much again, so that it goes on while large work fills the account. */
    private boolean fitsBesideTheLead(Place place, long more, boolean next) {
        HeapAccount account = place.claim.account;
        boolean small = place.wanted <= SMALL_BYTES;
        long size = heap.sizeOf(account);
        Lead lead = leads.get(account);
        long ofLead = lead == null ? 0 : lead.claim().bytes();
        return (next || small)
                && heap.heldOf(account) - ofLead + more <= (small ? size + size / 2 : size)
                && more <= heap.freeOf(account.parent);
    }

    private boolean takesTheLead(Place place, long more, boolean next) {
        HeapAccount account = place.claim.account;
        Lead lead = leads.get(account);
        boolean entitled = lead == null
                ? next
                : lead.claim().equals(place.claim) || lead.thread().equals(place.thread);
        boolean fits = more <= heap.freeOf(account.parent)
                || place.wanted <= Math.min(USUAL_BYTES, heap.sizeOf(HeapAccount.ALL) / 8);
        if (entitled && fits) {
            leads.putIfAbsent(account, new Lead(place.claim, place.thread));
        }
        return entitled && fits;
    }
}
