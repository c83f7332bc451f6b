package io.tidemark.timeline.catalog;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.core.SharedRuns;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.log.LogNames;
import io.tidemark.timeline.log.StoredForm;
import io.tidemark.timeline.log.Witness;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.pcollections.TreePMap;

/**
 * The catalog as a log that any server appends to. Changes are few and small, so no slot is ever deleted, and none can be won twice.
 *
 * <pre>
 * catalog/@log/~N       the changes of slot N, won by put-if-absent
 * witness/@catalog/~N   their twin, stored before anyone acts on them. Either stands in for the other, and the twin decides.
 * catalog/@state/~N     every name's state after slot N, which only saves reading the slots before it
 * </pre>
 */
public final class CatalogLog implements Catalog {
    public static final String SLOTS = "catalog/@log/";
    public static final String TWINS = Witness.folderOf("@catalog");
    private static final String STATES = "catalog/@state/";
    private static final int SLOTS_PER_STATE = 128;
    private static final int PARALLEL_READS = 64;
    private static final StoredForm<Batch> BATCH = new StoredForm<>(new Envelope("TMCL", 1), Batch.class);
    private static final StoredForm<Head> STATE = new StoredForm<>(new Envelope("TMCS", 1), Head.class);

    /** A server that seems to have lost its slot decides again, which records nothing twice. So a batch needs no token. */
    record Batch(List<NameChange> changes) {}

    record Head(long slot, TreePMap<String, NameState> names) {
        NameState of(String name) {
            return names.getOrDefault(name, NameState.UNUSED);
        }

        Head after(List<NameChange> changes) {
            TreePMap<String, NameState> next = names;
            for (NameChange change : changes) {
                next = next.plus(change.name(), change.apply(next.getOrDefault(change.name(), NameState.UNUSED)));
            }
            return new Head(slot + 1, next);
        }
    }

    private record Request(NameChange change, CompletableFuture<NameState> reply) {}

    private final ObjectStore store;
    private final Scheduler scheduler;
    private final SharedRuns<Head> reads;
    private final SharedRuns<Boolean> writes;
    private final Queue<Request> waiting = new ConcurrentLinkedQueue<>();
    private final AtomicReference<Head> known = new AtomicReference<>(new Head(0, TreePMap.empty()));

    public CatalogLog(ObjectStore store, Scheduler scheduler) {
        this.store = store;
        this.scheduler = scheduler;
        this.reads = new SharedRuns<>(scheduler, this::readToEnd);
        this.writes = new SharedRuns<>(scheduler, this::writeWaiting);
    }

    @Override
    public NameState stateOf(String name) {
        return fresh().of(name);
    }

    @Override
    public NameState record(NameChange change) {
        Request request = new Request(change, new CompletableFuture<>());
        waiting.add(request);
        var unused = writes.next();
        return scheduler.await(request.reply);
    }

    @Override
    public List<Named> live() {
        return fresh().names.entrySet().stream()
                .filter(name -> name.getValue().isLive())
                .map(name -> new Named(
                        name.getKey(), Objects.requireNonNull(name.getValue().tableId())))
                .toList();
    }

    @Override
    public List<Named> kept() {
        return fresh().names.entrySet().stream()
                .flatMap(name -> name.getValue().kept().keySet().stream().map(id -> new Named(name.getKey(), id)))
                .toList();
    }

    /** With no request. */
    public long knownSlots() {
        return known.get().slot;
    }

    public long slots() {
        return fresh().slot;
    }

    /** Does nothing unless the log has just so many slots. */
    public void appendAfter(long slots, List<NameChange> changes) {
        Head end = fresh();
        if (end.slot == slots) {
            append(end, changes);
        }
    }

    /** A folder for each thousand, since some stores list a whole folder to find its first name. */
    public static String nameOf(long slot) {
        return LogNames.countdown(slot / 1000) + "/" + LogNames.countdown(slot);
    }

    private Head fresh() {
        return scheduler.await(reads.next());
    }

    private boolean writeWaiting() {
        List<Request> requests =
                Stream.generate(waiting::poll).takeWhile(Objects::nonNull).toList();
        try {
            while (!requests.isEmpty()) {
                Head end = fresh();
                Head decided = end;
                List<NameChange> changes = new ArrayList<>();
                List<Runnable> replies = new ArrayList<>();
                for (Request request : requests) {
                    if (request.change.decide(decided.of(request.change.name()))) {
                        changes.add(request.change);
                        decided = decided.after(List.of(request.change));
                    }
                    NameState outcome = decided.of(request.change.name());
                    replies.add(() -> request.reply.complete(outcome));
                }
                if (changes.isEmpty() || append(end, changes)) {
                    replies.forEach(Runnable::run);
                    break;
                }
            }
        } catch (RuntimeException | Error e) {
            requests.forEach(request -> request.reply.completeExceptionally(e));
        }
        return true;
    }

    /** Returns false if another batch has the slot. */
    private boolean append(Head end, List<NameChange> changes) {
        Head next = end.after(changes);
        byte[] batch = BATCH.encode(new Batch(changes));
        // The slot may be free only because it was lost, and then its twin is taken.
        if (!store.putIfAbsent(SLOTS + nameOf(next.slot), batch)
                || !store.putIfAbsent(TWINS + nameOf(next.slot), batch)) {
            return false;
        }
        publish(next);
        if (next.slot % SLOTS_PER_STATE == 0) {
            scheduler.startForAll(() -> storeState(next));
        }
        return true;
    }

    private void storeState(Head head) {
        store.put(STATES + LogNames.countdown(head.slot), STATE.encode(head));
        store.delete(store.list(STATES, Integer.MAX_VALUE).stream()
                .skip(2)
                .map(ObjectInfo::location)
                .toList());
    }

    private Head readToEnd() {
        Head from = known.get();
        List<Long> newest = scheduler.map(
                from.slot == 0 ? List.of(SLOTS, TWINS, STATES) : List.of(SLOTS, TWINS), 3, this::newestIn);
        long end = Math.max(newest.get(0), newest.get(1));
        long reached = from.slot == 0 ? newest.get(2) : from.slot;
        if (end < reached) {
            // A state may have been stored since the slots were listed.
            if (from.slot == 0 && newestIn(TWINS) >= reached) {
                return readToEnd();
            }
            throw lost(reached);
        }
        Head head = from.slot < reached ? stateAfter(reached).orElse(from) : from;
        List<Long> missing = LongStream.rangeClosed(head.slot + 1, end).boxed().toList();
        for (Batch batch : scheduler.map(missing, PARALLEL_READS, this::read)) {
            head = head.after(batch.changes);
        }
        return publish(head);
    }

    private long newestIn(String folder) {
        return store.list(folder, 1).stream()
                .mapToLong(found -> LogNames.countedDown(found.location()))
                .max()
                .orElse(0);
    }

    private Optional<Head> stateAfter(long slot) {
        String location = STATES + LogNames.countdown(slot);
        try {
            return Optional.of(STATE.decode(store.get(location), location));
        } catch (DamagedObjectException onlyTime) {
            return Optional.empty();
        }
    }

    private Batch read(long slot) {
        String twin = TWINS + nameOf(slot);
        String own = SLOTS + nameOf(slot);
        try {
            return BATCH.decode(store.get(twin), twin);
        } catch (DamagedObjectException twinless) {
            byte[] bytes;
            try {
                bytes = store.get(own);
            } catch (MissingObjectException both) {
                throw lost(slot);
            }
            Batch batch = BATCH.decode(bytes, own);
            // Its writer may have died in between.
            return twinless instanceof MissingObjectException && !store.putIfAbsent(twin, bytes)
                    ? BATCH.decode(store.get(twin), twin)
                    : batch;
        }
    }

    private Head publish(Head head) {
        return known.accumulateAndGet(head, (one, other) -> one.slot >= other.slot ? one : other);
    }

    private static DamagedObjectException lost(long slot) {
        return new DamagedObjectException(
                SLOTS + nameOf(slot), "it is missing, and so is " + TWINS + nameOf(slot) + ". Restore one of them");
    }
}
