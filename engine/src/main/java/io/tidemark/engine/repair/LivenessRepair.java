package io.tidemark.engine.repair;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.engine.job.ReadFaults;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.settling.RoundsWithout;
import io.tidemark.store.Twins;
import io.tidemark.timeline.change.Committed;
import io.tidemark.timeline.change.SnapshotTerms;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Ledger;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds lost {@link LivenessObjects}, and makes them again where that is exact. */
public record LivenessRepair(Term term) {
    private static final Logger LOG = LoggerFactory.getLogger(LivenessRepair.class);

    /**
     * Returns the damage that is left.
     *
     * @param retake has a followed table take the files with these ids in afresh, and tells whether it did
     */
    public List<DamagedObjectException> mend(Predicate<Set<Long>> retake) {
        List<DamagedObjectException> left = remake(_ -> true, retake);
        new TwinRepair(term)
                .mendAllBut(left.stream().map(DamagedObjectException::location).collect(Collectors.toSet()));
        return left;
    }

    /** The same for some objects, with no look at the second copies of the others. */
    List<DamagedObjectException> remake(Predicate<String> chosen, Predicate<Set<Long>> retake) {
        TableState state = term.confirmedState();
        List<DamagedObjectException> damaged = new ArrayList<>();
        List<DamagedObjectException> otherCopies = new ArrayList<>();
        for (DamagedObjectException damage :
                new LivenessObjects(state).damaged(term.node(), term.readFaults(), chosen)) {
            List<DamagedObjectException> copies =
                    new LostKeys(term).mend(damage.location()) ? List.of() : restore(state, damage);
            if (!copies.isEmpty()) {
                damaged.add(damage);
                otherCopies.addAll(copies);
            }
        }
        Set<String> lost = stillNeeded(damaged.stream().map(DamagedObjectException::location));

        if (!lost.isEmpty()
                && LossInquiry.proofIn(damaged, otherCopies).orElse(null) instanceof LossInquiry.Proof proof) {
            LostDeletes deletes = new LostDeletes(term, proof.among(lost));
            try {
                if (state.following() == null) {
                    deletes.remakeVectors();
                } else if (retake.test(deletes.harmedFiles(term.state()))) {
                    deletes.dropShards();
                }
            } catch (DamagedObjectException other) {
                LOG.warn("The rows of table {} cannot prove its lost deletes. {}", state.name(), other.getMessage());
            }
        }
        Set<String> left = stillNeeded(lost.stream());
        return damaged.stream()
                .filter(damage -> left.contains(damage.location()))
                .toList();
    }

    private List<DamagedObjectException> restore(TableState state, DamagedObjectException damage) {
        String location = damage.location();
        ReadLiveness read = Objects.requireNonNull(new LivenessObjects(state)
                .reads(FileQuery.withVectorIn(Set.of(location)))
                .get(location));
        NewDeletes deletes = new NewDeletes(term.node());
        if (ReadFaults.mayComeBack(damage)) {
            return deletes.tryToRestore(term, state, location, read) ? List.of() : List.of(damage);
        }
        return deletes.restore(location, read, NewDeletes.judgeOfUpkeep(term, state, location));
    }

    public static void requireNone(List<DamagedObjectException> left) {
        if (!left.isEmpty()) {
            // All are named, since key sets can be given up only together.
            throw ErrorCode.DAMAGED.error(
                    left.stream().map(DamagedObjectException::getMessage).collect(Collectors.joining("\n"))
                            + "\nAll else is done. Each such object tells which rows are dead, and the data files are not at fault. Restore it, or"
                            + " give it up with `--give-up OBJECT`. Rows that it deleted then COME BACK, unless a later row"
                            + " with the same key is there, and all earlier instants expire.");
        }
    }

    void giveUp(Set<String> objects, LossInquiry.Proof proof) {
        Following.refuseWrite(term.state());
        Set<String> lost = stillNeeded(
                objects.stream().filter(proof::covers).filter(location -> !new LostKeys(term).remake(location)));
        if (lost.isEmpty()) {
            return;
        }
        requireNoOtherLostKeys(lost);
        LOG.warn(
                "Table {} gives up {}. Rows that were deleted may come back.",
                term.state().name(),
                lost);
        term.lostFiles().noteRevival();
        new LostDeletes(term, proof.among(lost)).giveUp();
        try {
            new RoundsWithout(term, lost).run();
        } finally {
            markRevival(proof);
        }
    }

    /** A round of settling needs all the tail's key sets, so giving up only some would expire instants for nothing. */
    private void requireNoOtherLostKeys(Set<String> givenUp) {
        List<String> keySets = new LivenessObjects(term.state())
                .parts().stream().map(part -> part.keys().slice().location()).toList();
        if (Collections.disjoint(keySets, givenUp)) {
            return;
        }
        Set<String> others = stillNeeded(keySets.stream()
                .filter(location -> !givenUp.contains(location)
                        && Stream.of(location, Twins.of(location))
                                .allMatch(copy -> term.node().store().stat(copy).isEmpty())
                        && !new LostKeys(term).mend(location)));
        if (!others.isEmpty()) {
            throw ErrorCode.REFUSED.error(
                    "Lost key sets can be given up only together. Name these too: " + String.join(" ", others));
        }
    }

    /** An empty commit shows in the history, and tells Iceberg readers that the rows have changed. */
    private void markRevival(LossInquiry.Proof proof) {
        term.lostFiles().noteRevival();
        term.record(new Committed(
                new Ledger.Claim("gave-up-deletes-" + term.scheduler().uniqueName(), List.of(), List.of()),
                List.of(),
                false,
                Map.of(),
                new SnapshotTerms(0, Map.of("operation", "overwrite"), null)));
        new EarlyExpiry(term).toLastEvent(proof);
    }

    /** Cleanup may have taken an object rightly meanwhile. */
    private Set<String> stillNeeded(Stream<String> locations) {
        Set<String> needed = new LivenessObjects(term.confirmedState()).reads().keySet();
        return locations.filter(needed::contains).collect(Collectors.toCollection(TreeSet::new));
    }
}
