package io.tidemark.engine.repair;

import io.tidemark.core.HeapGate;
import io.tidemark.core.MissingObjectException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.job.NamedObjects;
import io.tidemark.engine.job.ReadFaults;
import io.tidemark.engine.job.Term;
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
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes a lost or rotten copy of what records deletes again from its {@linkplain Twins twin}. */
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

    /** @param lost objects of which neither copy can be read */
    void mendAllBut(Set<String> lost) {
        TableState state = term.confirmedState();
        Set<String> others = twinned(state);
        others.removeAll(lost);
        mend(state, others);
    }

    private static Set<String> twinned(TableState state) {
        return NamedObjects.twinned(state).collect(Collectors.toCollection(TreeSet::new));
    }

    void mend(TableState state, Set<String> chosen) {
        Map<String, ReadLiveness> objects = new LivenessObjects(state).reads(FileQuery.withVectorIn(chosen));
        objects.keySet().retainAll(chosen);
        term.scheduler().map(List.copyOf(objects.entrySet()), PARALLEL_OBJECTS, object -> {
            mend(state, object.getKey(), object.getValue());
            return object;
        });
    }

    List<String> soundCopies(TableState state, String location, ReadLiveness read) {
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

    private void mend(TableState state, String location, ReadLiveness read) {
        List<String> sound = soundCopies(state, location, read);
        // If cleanup has just been between the two, its next round takes the new copy.
        if (sound.size() == 1) {
            String from = sound.getFirst();
            String to = from.equals(location) ? Twins.of(location) : location;
            ObjectStore store = term.node().store();
            long size = store.stat(from).map(ObjectInfo::size).orElse(0L);
            try {
                HeapGate.during(term.scheduler(), size, "a copy of " + from, () -> {
                    store.put(to, store.get(from));
                    return to;
                });
                LOG.warn("{} was missing or damaged, and has been written from its twin", to);
            } catch (MissingObjectException lostOrCleanedUp) {
                if (twinned(term.confirmedState()).contains(location)) {
                    throw lostOrCleanedUp;
                }
            }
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
