package io.tidemark.simulation.check;

import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.Transport;
import io.tidemark.engine.job.NamedObjects;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.engine.lookup.TableSource;
import io.tidemark.format.schema.Partition;
import io.tidemark.format.schema.Schema;
import io.tidemark.simulation.model.Cells;
import io.tidemark.simulation.model.ModelPartitions;
import io.tidemark.simulation.model.Question;
import io.tidemark.simulation.model.RandomInstant;
import io.tidemark.simulation.model.Reply;
import io.tidemark.simulation.model.TableModel;
import io.tidemark.simulation.world.Dice;
import io.tidemark.simulation.world.InlineScheduler;
import io.tidemark.simulation.world.Violation;
import io.tidemark.simulation.world.World;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Twins;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.change.Cleaned;
import io.tidemark.timeline.change.Committed;
import io.tidemark.timeline.change.Compacted;
import io.tidemark.timeline.change.DeletesLogged;
import io.tidemark.timeline.change.DeletesMerged;
import io.tidemark.timeline.change.DuplicatesCounted;
import io.tidemark.timeline.change.FilesCovered;
import io.tidemark.timeline.change.IndexReadied;
import io.tidemark.timeline.change.MergeAdvanced;
import io.tidemark.timeline.change.RowsDeleted;
import io.tidemark.timeline.change.RunDiscarded;
import io.tidemark.timeline.change.RunRepaired;
import io.tidemark.timeline.change.RunSifted;
import io.tidemark.timeline.change.RunsMerged;
import io.tidemark.timeline.change.SnapshotsFollowed;
import io.tidemark.timeline.change.VectorsGrown;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;

/** Reads the table between two steps, with no faults and no time passing, and compares it with the model. */
final class Auditor implements TableSource {
    private final Dice dice;
    private final TableModel model;
    private final Predicate<String> sabotaged;
    private final TableReader reader;
    /** The indexes whose verification was refused, and is made up for as their debt is paid. */
    private final Set<Long> unverified = new HashSet<>();

    private TableState state = TableState.UNBORN;

    Auditor(World world, ObjectStore objects, ReadCache cache, TableModel model, Predicate<String> sabotaged) {
        Scheduler scheduler = new InlineScheduler(world);
        Transport none = (url, message, timeout) -> {
            throw new Violation("A read called another server");
        };
        this.dice = world.dice();
        this.model = model;
        this.sabotaged = sabotaged;
        this.reader = new TableReader(
                new NodeContext(scheduler, objects, cache, none, new CompositeMeterRegistry(), Settings.DEFAULT), this);
    }

    /** Checks what the record could have changed, at the latest instant or at a random retained one. */
    void afterRecord(Change change, TableState after) {
        if (after.schema().partitioned()) {
            after.files().addedAt(after.instant()).forEach(file -> checkPartition(after.schema(), file));
        }
        boolean wasUnreadable = Following.lacksDeletes(state);
        state = after;
        if (Following.lacksDeletes(after)) {
            checkIsUnreadable();
            return;
        }
        if (wasUnreadable) {
            audit(after.horizon());
            after.indexes().values().forEach(index -> verify(index, after.instant()));
        }
        switch (change) {
            case Committed _ -> audit(after.instant());
            case RowsDeleted _ -> {
                audit(after.instant() - 1);
                audit(after.instant());
            }
            case SnapshotsFollowed followed
            when followed.steps().isEmpty() ->
                // Cleanup may have passed the instant of the snapshot whose deletes it brings.
                audit(Math.max(after.snapshots().lastKey(), after.horizon()));
            case SnapshotsFollowed followed ->
                after.snapshots().descendingKeySet().stream()
                        .limit(followed.steps().size())
                        .forEach(this::audit);
            case Compacted _, VectorsGrown _, DeletesLogged _, DeletesMerged _, Cleaned _ -> audit(anyInstant());
            case FilesCovered covered
            when unverified.contains(covered.index()) -> verify(after.index(covered.index()), anyInstant());
            case FilesCovered covered -> lookUp(after.index(covered.index()), anyInstant());
            case RunsMerged merged -> lookUp(after.index(merged.index()), anyInstant());
            case RunSifted sifted -> {
                lookUp(after.index(sifted.index()), after.horizon());
                verify(after.index(sifted.index()), anyInstant());
            }
            case RunRepaired repaired -> verify(after.index(repaired.index()), anyInstant());
            case MergeAdvanced advanced
            when !after.pinned(advanced.merge()) -> {
                // It may have erased entries, which the oldest instant would miss first.
                lookUp(after.index(advanced.index()), after.horizon());
                verify(after.index(advanced.index()), anyInstant());
            }
            case RunDiscarded discarded -> lookUp(after.index(discarded.index()), anyInstant());
            case IndexReadied readied -> verify(after.index(readied.index()), anyInstant());
            case DuplicatesCounted counted ->
                Violation.unless(
                        model.duplicatesAt(after.instant()) <= counted.count()
                                && counted.count() <= model.importedDuplicates(),
                        () -> "The table has " + model.duplicatesAt(after.instant()) + " of "
                                + model.importedDuplicates() + " imported duplicates, but recorded " + counted);
            default -> {}
        }
    }

    void auditLatestOf(TableState other) {
        state = other;
        audit(other.instant());
    }

    /** Checks each retained instant at which the rows or the files changed. */
    void auditEverything() {
        audit(state.horizon());
        state.snapshots().tailMap(state.horizon(), false).keySet().forEach(this::audit);
        state.indexes().values().forEach(index -> verify(index, state.instant()));
    }

    @Override
    public TableState fresh() {
        // Snapshots in doubt may be served again, so they are audited meanwhile too.
        return state.following() instanceof Following following && following.doubtedThrough() > 0
                ? new TableState(
                        state.header(),
                        state.instant(),
                        state.horizon(),
                        state.leader(),
                        state.files(),
                        state.tail(),
                        state.indexes(),
                        state.pins(),
                        state.ledger(),
                        state.history(),
                        state.snapshots(),
                        following.withDoubtedThrough(0))
                : state;
    }

    @Override
    public void reportDamagedRun(long indexId, String location) {
        // The cluster has to find damage by itself.
    }

    private long anyInstant() {
        return dice.nextBoolean()
                ? state.instant()
                : RandomInstant.between(dice, state, state.horizon(), state.instant());
    }

    private void checkIsUnreadable() {
        try (var _ = reader.scan(ReadOptions.LATEST)) {
            throw new Violation("Instant " + state.instant() + " was read without its source's deletes");
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.UNAVAILABLE) {
                throw e;
            }
        }
    }

    private void audit(long at) {
        // Only a story harms a data file, and nothing can then read the instants that have it.
        if (Following.hasLost(state, at)
                || state.filesAt(at)
                        .anyMatch(file -> sabotaged.test(file.source().location()))) {
            return;
        }
        try {
            model.check(
                    "a scan",
                    at,
                    row -> true,
                    Reply.drain(reader.scan(ReadOptions.LATEST.withAt(at)), () -> {})
                            .rows());
        } catch (DamagedObjectException damage) {
            if (!hasLostBothTwins(damage.location())) {
                throw damage;
            }
        }
        state.indexes().values().forEach(index -> lookUp(index, at));
    }

    private boolean hasLostBothTwins(String location) {
        return NamedObjects.twinned(state).anyMatch(location::equals)
                && sabotaged.test(location)
                && sabotaged.test(Twins.of(location));
    }

    private void lookUp(Index index, long at) {
        if (Following.hasLost(state, at)) {
            return;
        }
        ifUsable(index, () -> {
            Question question = Question.random(dice, model, state.schema(), index);
            question.check(model, Reply.drain(question.ask(reader, ReadOptions.LATEST.withAt(at)), () -> {}));
        });
    }

    private void verify(Index index, long at) {
        if (Following.hasLost(state, at)) {
            return;
        }
        lookUp(index, at);
        unverified.remove(index.id());
        try {
            ifUsable(index, () -> Oracle.checkVerification(model, index.name(), reader.verify(index.name(), at)));
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.UNAVAILABLE
                    || !e.getMessage().contains("duplicate keys cannot be counted yet")
                    || !mayHideDuplicates(index, at)) {
                throw e;
            }
            unverified.add(index.id());
        }
    }

    /** The only excuse for a refusal, worked out apart from the product's. */
    private boolean mayHideDuplicates(Index index, long at) {
        return index.spec().terms().identifyRowsOf(state.schema())
                && !Long.valueOf(0).equals(index.duplicateKeys())
                && state.filesAt(at)
                        .anyMatch(file ->
                                !file.upserted() && index.coverage().debt().contains(file.id()));
    }

    private void ifUsable(Index index, Runnable check) {
        try {
            if (index.ready()) {
                check.run();
            }
        } catch (DamagedObjectException damage) {
            if (!sabotaged.test(damage.location())) {
                throw damage;
            }
        }
    }

    private void checkPartition(Schema schema, DataFile file) {
        if (file.partition() instanceof Partition partition
                && !sabotaged.test(file.source().location())) {
            reader.context()
                    .parquet()
                    .open(file.source())
                    .rows(schema.columns())
                    .forEachRemaining(row -> Violation.unless(
                            ModelPartitions.of(schema, row).equals(partition.values()),
                            () -> "File " + file.id() + " of " + partition + " has the row " + Cells.row(row)));
        }
    }
}
