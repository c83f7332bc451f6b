package io.tidemark.engine.repair;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.HeapGate;
import io.tidemark.core.MissingObjectException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.job.NamedObjects;
import io.tidemark.engine.job.ReadFaults;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.task.StorageTask;
import io.tidemark.format.tail.PartKeys;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.Twins;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes a lost or rotten copy of what records deletes or requests again from its {@linkplain Twins twin}. */
public final class TwinRepair {
    private static final Logger LOG = LoggerFactory.getLogger(TwinRepair.class);
    private static final int PARALLEL_OBJECTS = 8;
    /** With a round every two minutes, that is 23,000 objects a day. */
    private static final int OBJECTS_PER_ROUND = 32;

    private static final int LEAST_ROUNDS_PER_PASS = 30;

    private final Term term;
    private final Set<String> seenInThisPass = new HashSet<>();
    private int roundsOfThisPass;

    public TwinRepair(Term term) {
        this.term = term;
    }

    /** Looks at a few objects. Readers pass over a bad copy in silence, so nothing else would find it. One thread at a time. */
    public void round() {
        TableState state = term.state();
        Set<String> all = twinned(state);
        seenInThisPass.retainAll(all);
        if (++roundsOfThisPass >= LEAST_ROUNDS_PER_PASS && all.size() - seenInThisPass.size() <= OBJECTS_PER_ROUND) {
            seenInThisPass.clear();
            roundsOfThisPass = 0;
        }
        List<String> unseen = new ArrayList<>(all);
        unseen.removeIf(seenInThisPass::contains);
        Collections.shuffle(unseen, term.scheduler().random());
        List<String> chosen = unseen.subList(0, Math.min(unseen.size(), OBJECTS_PER_ROUND));
        seenInThisPass.addAll(chosen);
        mend(state, Set.copyOf(chosen));
    }

    /** For the keys of rows whose file is about to go. A key set that is lost already is first read from it again. */
    public void giveTwoCopies(PartKeys part) {
        TableState state = term.state();
        String location = part.keys().slice().location();
        ReadLiveness read = Objects.requireNonNull(
                ReadLiveness.byObject(List.of(part), List.of(), Stream.empty()).get(location));
        List<String> sound = soundCopies(state, location, read);
        if (sound.isEmpty() && new LostKeys(term).remake(location)) {
            sound = List.of(location);
        }
        if (sound.size() != 1) {
            return;
        }
        copyToTheOther(location, sound.getFirst());
        if (soundCopies(state, location, read).size() < 2 && isInTail(part)) {
            throw ErrorCode.UNAVAILABLE.error("The store did not keep a copy of the keys in " + location);
        }
    }

    private boolean isInTail(PartKeys part) {
        return term.state()
                .tail()
                .keysBetween(part.instant() - 1, part.instant())
                .contains(part);
    }

    /** @param lost objects of which neither copy can be read */
    void mendAllBut(Set<String> lost) {
        TableState state = term.confirmedState();
        Set<String> others = twinned(state);
        others.removeAll(lost);
        mend(state, others);
    }

    private static Set<String> twinned(TableState state) {
        return NamedObjects.allWithTwins(state).collect(Collectors.toCollection(TreeSet::new));
    }

    /** Returns those that have no sound copy. */
    Set<String> mend(TableState state, Set<String> chosen) {
        Map<String, StorageTask<Boolean>> objects = CommitMemory.readsOf(state);
        objects.putAll(new LivenessObjects(state).reads(FileQuery.withVectorIn(chosen)));
        objects.keySet().retainAll(chosen);
        return term
                .scheduler()
                .map(
                        List.copyOf(objects.entrySet()),
                        PARALLEL_OBJECTS,
                        object -> Optional.of(object.getKey())
                                .filter(location -> !mend(state, location, object.getValue())))
                .stream()
                .flatMap(Optional::stream)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    List<String> soundCopies(TableState state, String location, StorageTask<Boolean> read) {
        List<String> copies = List.of(location, Twins.of(location));
        return copies.stream()
                .filter(copy -> term.readFaults()
                        .damageIn(
                                state,
                                copy,
                                Set.copyOf(copies),
                                ReadFaults.Patience.OF_UPKEEP,
                                () -> read.run(seeingOnly(term.node(), copy)))
                        .isEmpty())
                .toList();
    }

    private boolean mend(TableState state, String location, StorageTask<Boolean> read) {
        List<String> sound = soundCopies(state, location, read);
        // If cleanup has just been between the two, its next round takes the new copy.
        if (sound.size() == 1) {
            copyToTheOther(location, sound.getFirst())
                    .ifPresent(to -> LOG.warn("{} was missing or damaged, and has been written from its twin", to));
        }
        return !sound.isEmpty();
    }

    /** Returns the name that it wrote, unless the object has gone rightly. */
    private Optional<String> copyToTheOther(String location, String from) {
        String to = from.equals(location) ? Twins.of(location) : location;
        ObjectStore store = term.node().store();
        long size = store.stat(from).map(ObjectInfo::size).orElse(0L);
        try {
            return HeapGate.during(term.scheduler(), size, "a copy of " + from, () -> {
                store.put(to, store.get(from));
                return Optional.of(to);
            });
        } catch (MissingObjectException lostOrCleanedUp) {
            if (twinned(term.confirmedState()).contains(location)) {
                throw lostOrCleanedUp;
            }
            return Optional.empty();
        }
    }

    /** Its readers find that copy under both names. */
    static NodeContext seeingOnly(NodeContext node, String copy) {
        return node.with(node.scheduler(), new ForwardingStore(node.store()) {
            @Override
            public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
                super.read(new Slice(copy, slice.offset(), slice.length()), etag, target, targetOffset);
            }
        });
    }
}
