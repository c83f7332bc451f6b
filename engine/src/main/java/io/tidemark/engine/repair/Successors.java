package io.tidemark.engine.repair;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.engine.cleanup.Cleanup;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.NamedObjects;
import io.tidemark.engine.job.ReadFaults;
import io.tidemark.engine.job.Term;
import io.tidemark.store.Twins;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps what recorded deletes until the objects that record them now have been read. */
public final class Successors {
    private static final Logger LOG = LoggerFactory.getLogger(Successors.class);
    private static final int OBJECTS_PER_STEP = 256;
    private static final int PARALLEL_OBJECTS = 8;

    private final Term term;
    private final NewDeletes newDeletes;
    private final Set<String> proven = ConcurrentHashMap.newKeySet();

    public Successors(Term term, NewDeletes newDeletes) {
        this.term = term;
        this.newDeletes = newDeletes;
    }

    /** Hands on the other garbage first, which need not wait for the proof. A followed table's source still has its deletes. */
    public void sweep(Cleanup.Doomed doomed, Consumer<Cleanup.Doomed> sweep) {
        Set<String> twinned = doomed.locations().stream()
                .filter(location -> (Twins.isOne(location) || NewDeletes.isSpare(location))
                        && term.state().following() == null)
                .collect(Collectors.toSet());
        Predicate<String> recordedDeletes =
                location -> twinned.contains(location) || twinned.contains(Twins.of(location));
        List<String> forerunners =
                doomed.locations().stream().filter(recordedDeletes).toList();
        sweep.accept(doomed.only(recordedDeletes.negate()));
        // No successor began earlier than what it replaces.
        if (!forerunners.isEmpty()
                && areSound(
                        forerunners.stream()
                                .mapToLong(term.state().paths()::basisOf)
                                .min()
                                .orElseThrow(),
                        doomed.instant())) {
            sweep.accept(new Cleanup.Doomed(doomed.instant(), forerunners));
        }
    }

    private boolean areSound(long firstPin, long lastPin) {
        TableState state = term.state();
        Set<String> named = NamedObjects.twinned(state).collect(Collectors.toCollection(TreeSet::new));
        proven.retainAll(named);
        List<String> unproven = named.stream()
                .filter(location -> !proven.contains(location)
                        && state.paths().pinOf(location).stream().anyMatch(pin -> firstPin <= pin && pin <= lastPin))
                .toList();
        return Groups.ofSize(unproven, OBJECTS_PER_STEP).stream().allMatch(step -> {
            Map<String, ReadLiveness> reads =
                    new LivenessObjects(state).reads(FileQuery.withVectorIn(Set.copyOf(step)));
            reads.keySet().retainAll(Set.copyOf(step));
            return !term.scheduler()
                    .map(
                            List.copyOf(reads.entrySet()),
                            PARALLEL_OBJECTS,
                            read -> isSound(state, read.getKey(), read.getValue()))
                    .contains(false);
        });
    }

    private boolean isSound(TableState state, String location, ReadLiveness read) {
        Supplier<Optional<DamagedObjectException>> look = () -> term.readFaults()
                .damageIn(state, location, Set.of(location), ReadFaults.Patience.OF_UPKEEP, () -> read.run(term.node()))
                // One that has been replaced in its turn was read for that, and another round may have deleted it.
                .filter(_ -> NamedObjects.twinned(term.confirmedState()).anyMatch(location::equals));
        Optional<DamagedObjectException> damage = look.get();
        if (damage.isPresent() && newDeletes.tryToRestore(term, state, location, read)) {
            damage = look.get();
        }
        if (damage.isPresent()) {
            LOG.warn(
                    "Table {} keeps its earlier records of deletes. Run `tidemark repair`. {}",
                    state.name(),
                    damage.get().getMessage());
            return false;
        }
        proven.add(location);
        return true;
    }
}
