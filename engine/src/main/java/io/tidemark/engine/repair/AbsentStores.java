package io.tidemark.engine.repair;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.build.IndexTasks;
import io.tidemark.engine.job.NamedObjects;
import io.tidemark.engine.job.RoundQueues;
import io.tidemark.engine.job.Term;
import io.tidemark.store.Twins;
import io.tidemark.store.health.RetiredStores;
import io.tidemark.store.health.Standing;
import io.tidemark.store.health.StoreHealth;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Has a table's runs rebuilt that lie in a store which is away or retired. Only after a retirement does it also mend twins, and
 * have a followed table read lost deletes from its source again.
 */
public final class AbsentStores {
    private static final Duration INTERVAL = Duration.ofSeconds(2);
    private static final int PARALLEL_LOOKS = 16;

    /** A build may bring shards from before a retirement. */
    private record Occasion(long retired, List<Long> readyIndexes) {}

    private final Term term;
    private final StoreHealth stores;
    private final Consumer<Set<Long>> retake;
    private volatile @Nullable Occasion mended;

    /** @param retake takes the files with these ids in afresh from the source */
    public AbsentStores(Term term, Consumer<Set<Long>> retake) {
        this.term = term;
        this.stores = term.node().store().health();
        this.retake = retake;
    }

    public void start() {
        if (stores.hasFurtherStores()) {
            term.rounds(RoundQueues.Kind.INDEXING)
                    .repeat("Doing without a store in table " + term.state().name(), INTERVAL, this::round);
        }
    }

    /** A repair could not tell what is lost, and would wait in silence. */
    public static void requireNoneAway(Term term) {
        StoreHealth stores = term.node().store().health();
        stores.troubles().stream()
                .filter(trouble -> stores.standings().get(trouble.store()) == Standing.AWAY)
                .findFirst()
                .ifPresent(trouble -> {
                    throw ErrorCode.REFUSED.error(
                            "Cannot repair while a store is away. If it is lost for good, run `tidemark retire-store`. "
                                    + trouble.problem());
                });
    }

    /** Whether it has yet to look for what went with a retired store. */
    public boolean isBehind() {
        return RetiredStores.of(stores).count() > (mended instanceof Occasion last ? last.retired() : 0);
    }

    private void round() {
        List<Standing> standings = stores.standings();
        TableState state = term.state();
        if (state.header().dropped() || standings.stream().allMatch(Standing.IN_USE::equals)) {
            return;
        }
        if (standings.contains(Standing.AWAY)) {
            rebuildRuns(state, location -> stores.standingOf(location) == Standing.AWAY);
        }
        Occasion now = new Occasion(
                Collections.frequency(standings, Standing.RETIRED),
                state.indexes().values().stream()
                        .filter(Index::ready)
                        .map(Index::id)
                        .toList());
        if (now.retired() > 0 && !now.equals(mended)) {
            rebuildRuns(state, this::isLost);
            mendDeletes();
            mended = now;
        }
    }

    /** The repair of a large run finds its other shards by itself. */
    private void rebuildRuns(TableState state, Predicate<String> gone) {
        for (Index index : state.indexes().values()) {
            term.scheduler()
                    .map(
                            List.copyOf(index.coverage().runs().values()),
                            PARALLEL_LOOKS,
                            stored -> stored.damaged().isEmpty()
                                    && stored.run().shards().stream()
                                            .map(shard -> shard.slice().location())
                                            .anyMatch(location -> gone.test(location)
                                                    && IndexTasks.reportDamage(term, index.id(), location)));
        }
    }

    private void mendDeletes() {
        List<String> harmed = term
                .scheduler()
                .map(
                        twinned(term.state()),
                        PARALLEL_LOOKS,
                        object -> Optional.of(object).filter(_ -> isLost(object) || isLost(Twins.of(object))))
                .stream()
                .flatMap(Optional::stream)
                .toList();
        // The copy that the retired store did not have may be gone as well.
        Set<String> lost = new TwinRepair(term).mend(term.state(), Set.copyOf(harmed));
        if (!lost.isEmpty() && term.state().following() != null) {
            new LivenessRepair(term).remake(lost::contains, fileIds -> {
                retake.accept(fileIds);
                return true;
            });
        }
    }

    private static List<String> twinned(TableState state) {
        return NamedObjects.allWithTwins(state).distinct().toList();
    }

    private boolean isLost(String location) {
        return stores.standingOf(location) == Standing.RETIRED
                && term.node().store().stat(location).isEmpty();
    }
}
