package io.tidemark.engine.cleanup;

import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Storage;
import io.tidemark.engine.job.NamedObjects;
import io.tidemark.engine.plan.PlanObjects;
import io.tidemark.engine.receipts.PastRequests;
import io.tidemark.format.part.TablePaths;
import io.tidemark.timeline.state.Ledger;
import io.tidemark.timeline.state.SnapshotInstants;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Which of a table's objects neither a state nor any later one can name. */
public final class Garbage {
    private static final Logger LOG = LoggerFactory.getLogger(Garbage.class);

    private final TableState state;
    private final Ledger ledger;
    private final TablePaths paths;

    /** It takes an upload whose receipt is on the store for one that may still commit. */
    public Garbage(TableState state) {
        this(state, state.ledger());
    }

    /** Also knows which of the uploads among these locations have been committed. */
    static Garbage recalling(Storage node, TableState state, List<String> locations) {
        Ledger held = state.ledger();
        List<String> doubted = locations.stream()
                .filter(location -> !held.runsOfRecent().isEmpty()
                        && state.paths()
                                .uploadOf(location)
                                .filter(upload -> upload.basis() < held.heldFrom())
                                .isPresent())
                .toList();
        Set<String> named = NamedObjects.among(state, doubted);
        List<String> names = doubted.stream()
                .filter(location -> !named.contains(location))
                .flatMap(location -> state.paths().uploadOf(location).stream())
                .map(Ledger::nameOf)
                .toList();
        try {
            return new Garbage(state, new PastRequests(node, state).knowing(names));
        } catch (TidemarkException e) {
            LOG.warn("Some uploads of table {} wait for a later round of cleanup. {}", state.name(), e.getMessage());
            return new Garbage(state);
        }
    }

    private Garbage(TableState state, Ledger ledger) {
        this.ledger = ledger;
        this.state = state;
        this.paths = state.paths();
    }

    public boolean includes(String location) {
        return !among(List.of(location)).isEmpty();
    }

    List<String> among(List<String> locations) {
        List<String> closed = locations.stream().filter(this::cannotBeAdded).toList();
        Set<String> named = NamedObjects.among(state, closed);
        return closed.stream().filter(location -> !named.contains(location)).toList();
    }

    /** Age plays no part: an object goes only once a record has made its commit impossible. */
    boolean cannotBeAdded(String location) {
        return switch (TableFolder.of(paths, location)) {
            case UPLOADS ->
                paths.uploadOf(location)
                        .filter(upload -> !ledger.canStillCommit(upload))
                        .isPresent();
            case WORK -> {
                OptionalLong pin = paths.pinOf(location);
                yield pin.isPresent() && pin.getAsLong() <= state.instant() && !state.pinned(pin.getAsLong());
            }
            case INCOMING -> !state.ledger().canStillCommit(location);
            // Snapshots never go back in time, so no later one uses an earlier hour's folder.
            case ICEBERG ->
                !state.snapshots().isEmpty()
                        && location.compareTo(paths.iceberg(state.snapshots()
                                        .firstEntry()
                                        .getValue()
                                        .timeMillis()))
                                < 0;
            case NAMES ->
                paths.nameClaimedBy(location).stream().anyMatch(name -> SnapshotInstants.isSpent(state, name));
            case PLANS -> PlanObjects.outdated(state, location);
            case MAPS, AGES, RELEASED, UNKNOWN -> false;
        };
    }
}
