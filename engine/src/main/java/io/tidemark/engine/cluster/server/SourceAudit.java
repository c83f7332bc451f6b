package io.tidemark.engine.cluster.server;

import io.tidemark.engine.command.FollowCommand;
import io.tidemark.engine.follow.Findings;
import io.tidemark.engine.follow.SourceComparison;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.engine.source.Sources;
import io.tidemark.engine.verify.SourceVerdict;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.TableState;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One server's comparisons of a followed table with its source: those that a user asks for, and those that a doubt needs. */
final class SourceAudit {
    private final Host host;
    private final HostedTable table;
    private final SourceDoubts doubts;
    private @Nullable OverwriteChecks overwrites;

    SourceAudit(Host host, HostedTable table) {
        this.host = host;
        this.table = table;
        this.doubts = host.migrations().doubts(host.node(), new Means());
    }

    SourceDoubts doubts() {
        return doubts;
    }

    /** Compares an instant with the source, and gives what that adds to the verification of an index. */
    SourceVerdict verify(TableState state, long instant) {
        if (state.following() == null) {
            return SourceVerdict.NONE;
        }
        Optional<Findings> found = comparisonOf(state).compare(headFor(state), instant, SourceComparison.Depth.FOOTERS);
        if (found.isEmpty()) {
            return new SourceVerdict(null, Findings.unproven()::addTo);
        }
        return new SourceVerdict(found.get().liveRows(), ofIndex -> {
            if (!found.get().same()) {
                askToMend(instant);
            }
            return found.get().addTo(ofIndex);
        });
    }

    Optional<Boolean> differsAt(long instant) {
        return compareAndMend(
                        instant,
                        state -> comparisonOf(state).compare(headFor(state), instant, SourceComparison.Depth.DELETES))
                .map(found -> !found.same());
    }

    private final class Means implements SourceDoubts.Means {
        @Override
        public Optional<Findings> compare(long instant, Predicate<DataFile> suspects) {
            return compareAndMend(
                    instant, state -> comparisonOf(state).compareAtLeast(headFor(state), instant, suspects));
        }

        @Override
        public SourceHead look() {
            return headFor(table.known());
        }

        @Override
        public Sources sources() {
            return host.node().sources();
        }

        @Override
        public void wakeTable() {
            if (table.known().leader().asleep()) {
                table.wakeRequest().callHome();
            }
        }
    }

    void requireNoOverwrite(long reached) {
        TableState known = table.known();
        overwriteChecksOf(known)
                .ifPresent(checks ->
                        checks.awaitNoDifference(known.instant() < reached ? table.fresh() : known, table::fresh));
    }

    synchronized Optional<OverwriteChecks> overwriteChecksOf(TableState known) {
        if (!(known.following() instanceof Following following)
                || following.position() == null
                || Following.lacksDeletes(known)) {
            return Optional.empty();
        }
        if (overwrites == null) {
            overwrites = host.node()
                    .sources()
                    .watch(following.source())
                    .map(watch ->
                            new OverwriteChecks(host.node().scheduler(), watch, state -> differsAt(state.instant())))
                    .orElse(null);
        }
        return Optional.ofNullable(overwrites);
    }

    private Optional<Findings> compareAndMend(long instant, Function<TableState, Optional<Findings>> compare) {
        TableState known = table.known();
        Optional<Findings> found = SourceComparison.needsPin(known, host.node().settings())
                ? table.whilePinned((state, goesNoFurther) -> {
                    goesNoFurther.accept(state);
                    return instant < state.horizon() ? Optional.<Findings>empty() : compare.apply(state);
                })
                : compare.apply(known);
        if (found.isPresent() && !found.get().same()) {
            askToMend(instant);
        }
        return found;
    }

    private SourceHead headFor(TableState state) {
        return host.node()
                .sources()
                .look(Objects.requireNonNull(state.following()).source())
                .seenBy(state);
    }

    private SourceComparison comparisonOf(TableState state) {
        return new SourceComparison(host.node(), host.board(), host.lifetime(), state);
    }

    private void askToMend(long instant) {
        host.lifetime()
                .attempt(
                        "Asking to mend table " + table.known().name(),
                        () -> table.execute(new FollowCommand.DoubtInstant(instant)));
    }
}
