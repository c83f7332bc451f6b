package io.tidemark.engine.follow;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Lifetime;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.dispatch.TaskBoard;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.source.Census;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.SourceSnapshot;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares an instant of a followed table with a {@link Census} of its snapshot. Any server can. */
public final class SourceComparison {
    private static final int FILES_PER_SHARE = 20_000;
    private static final int SHARES_AT_ONCE = 4;
    private static final int LOOKS_AT_ONCE = 32;

    public enum Depth {
        /** Opens the files that have deletes or are said to be empty. */
        DELETES,
        /** Opens all files. */
        FOOTERS
    }

    private final NodeContext node;
    private final CensusTakers takers;
    private final TableState state;
    private final Following following;

    public SourceComparison(NodeContext node, TaskBoard board, Lifetime lifetime, TableState state) {
        this.node = node;
        this.takers =
                new CensusTakers(node, new Workers(node.scheduler(), board, lifetime, state.id(), () -> {}), state);
        this.state = state;
        this.following = Objects.requireNonNull(state.following());
    }

    /** Merges replace the delete log every few seconds, and cleanup would take what a join has stored. */
    public static boolean needsPin(TableState state, Settings settings) {
        return !state.tail().log().runs().isEmpty()
                || !state.tail().commits().isEmpty()
                || FilePairs.joins(state, settings);
    }

    /** Empty if the source no longer has the instant's snapshot. */
    public Optional<Findings> compare(SourceHead head, long instant, Depth depth) {
        return compare(head, instant, depth, _ -> true);
    }

    /** Compares the deletes of an instant. If a file stands in the way, it makes do with those needed ones that can be read. */
    public Optional<Findings> compareAtLeast(SourceHead head, long instant, Predicate<DataFile> needed) {
        try {
            return compare(head, instant, Depth.DELETES);
        } catch (TidemarkException e) {
            if (!Mirror.mayLast(e)) {
                throw e;
            }
            Set<Long> unreadable = unreadableAmong(state.filesAt(instant).filter(needed), e);
            Optional<Findings> found = compare(
                    head,
                    instant,
                    Depth.DELETES,
                    file -> file != null && needed.test(file) && !unreadable.contains(file.id()));
            found.ifPresent(findings -> findings.uncompared().addAll(unreadable));
            return found;
        }
    }

    /** A failure names only one of them. */
    private Set<Long> unreadableAmong(Stream<DataFile> files, TidemarkException failure) {
        Predicate<String> isUnreadable = location -> (failure instanceof DamagedObjectException damage
                        && damage.location().equals(location))
                || Presence.ofBytes(node.store(), location) != Presence.THERE;
        return files.gather(Gatherers.windowFixed(FILES_PER_SHARE))
                .flatMap(some -> node
                        .scheduler()
                        .map(
                                some,
                                LOOKS_AT_ONCE,
                                file -> Optional.of(file.id())
                                        .filter(_ ->
                                                isUnreadable.test(file.source().location())))
                        .stream())
                .flatMap(Optional::stream)
                .collect(Collectors.toSet());
    }

    private Optional<Findings> compare(
            SourceHead head, long instant, Depth depth, Predicate<@Nullable DataFile> wanted) {
        Map.Entry<Long, Snapshot> held = state.snapshots().floorEntry(instant);
        if (held == null || held.getValue().id() == SourceSnapshot.NO_ID) {
            return Optional.of(new Findings());
        }
        if (Following.hasLost(state, instant)) {
            return Optional.empty();
        }
        long id = held.getValue().id();
        try {
            return head.find(id).map(snapshot -> compare(head, snapshot, instant, depth, wanted));
        } catch (TidemarkException e) {
            if (Mirror.mayLast(e) && (wasVacuumed(id, e) || look().find(id).isEmpty())) {
                return Optional.empty();
            }
            throw e;
        }
    }

    /** Delta goes on listing a version after it has deleted the files that the current one does not need. */
    private boolean wasVacuumed(long snapshotId, TidemarkException failure) {
        if (!(failure instanceof MissingObjectException missing)) {
            return false;
        }
        SourceHead now = look();
        if (now.current().id() == snapshotId || !now.has(snapshotId)) {
            return false;
        }
        AtomicBoolean needed = new AtomicBoolean();
        try {
            entries(now).reader().accept(files -> {
                if (files.stream().anyMatch(file -> file.location().equals(missing.location()))) {
                    needed.set(true);
                }
            });
        } catch (TidemarkException cannotTell) {
            return false;
        }
        return !needed.get();
    }

    private SourceHead look() {
        return node.sources().look(following.source());
    }

    /** The data files and delete files of the current snapshot. */
    Listing entries(SourceHead head) {
        return new Listing(state.files().live().files(), taker -> {
            for (List<TakeCensus> some :
                    Groups.ofSize(census(head, following.spelled(), head.current()), SHARES_AT_ONCE)) {
                List<TakeCensus.Found> shares = take(head, head.current(), some);
                shares.forEach(share -> taker.accept(
                        share.entries().stream().map(TakeCensus.Entry::file).toList()));
                if (some.getFirst().share() == 0) {
                    taker.accept(List.copyOf(shares.getFirst().deletes().values()));
                }
            }
        });
    }

    /** Otherwise this server does the work. */
    boolean hasWorkers() {
        return takers.areWorkers();
    }

    private Findings compare(
            SourceHead head, SourceSnapshot snapshot, long instant, Depth depth, Predicate<@Nullable DataFile> wanted) {
        FilePairs pairs = null;
        for (List<TakeCensus> some : Groups.ofSize(census(head, true, snapshot), SHARES_AT_ONCE)) {
            List<TakeCensus.Found> shares = take(head, snapshot, some);
            if (pairs == null) {
                pairs = new FilePairs(
                        takers,
                        head,
                        instant,
                        depth,
                        wanted,
                        shares.getFirst().deletes().values());
            }
            pairs.compare(shares);
        }
        return Objects.requireNonNull(pairs).finish();
    }

    /** Delta's cleanup deletes the commits that a plan names, once a checkpoint stands for them. */
    private List<TakeCensus.Found> take(SourceHead head, SourceSnapshot snapshot, List<TakeCensus> shares) {
        try {
            return takers.runAll(shares);
        } catch (TidemarkException e) {
            if (Mirror.mayLast(e)
                    && look().has(snapshot.id())
                    && !head.planCensus(snapshot).equals(shares.getFirst().listing())) {
                throw ErrorCode.UNAVAILABLE.error("The source cleaned its log meanwhile. Repeat the request.", e);
            }
            throw e;
        }
    }

    private List<TakeCensus> census(SourceHead head, boolean spelled, SourceSnapshot snapshot) {
        String plan = head.planCensus(snapshot);
        int shares = Math.max(1, Math.ceilDiv(state.files().live().files(), FILES_PER_SHARE));
        return IntStream.range(0, shares)
                .mapToObj(share -> new TakeCensus(head.layout(spelled), plan, share, shares))
                .toList();
    }
}
