package io.tidemark.engine.follow;

import io.tidemark.core.FeatureLevel;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Lifetime;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.cluster.dispatch.TaskBoard;
import io.tidemark.engine.cluster.dispatch.TaskGroup;
import io.tidemark.engine.follow.TakeCensus.DeadRows;
import io.tidemark.engine.follow.TakeCensus.Depth;
import io.tidemark.engine.follow.TakeCensus.Item;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.engine.task.Lane;
import io.tidemark.engine.task.Task;
import io.tidemark.engine.verify.Verification;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.FilesByLocation;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Provenance;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.SourceSnapshot;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** Compares an instant of a followed table with a {@link Census} of its snapshot. Any server can. */
public final class SourceComparison {
    private static final int FILES_PER_SHARE = 20_000;
    /** Each share reads the whole list of delete files. */
    private static final int MOST_SHARES_FOR_DELETES = 256;
    /** Shares that must wait for each other only repeat that reading, so they are larger than other tasks. */
    private static final int TASKS_OF_ROWS_PER_SHARE = 16;

    private static final int VECTORS_AT_ONCE = 256;
    private static final int MOST_PROBLEMS = 20;
    private static final int SLOTS_PER_TASK = 2;

    /** How an instant differs from its snapshot. */
    public static final class Findings {
        private final List<String> problems = new ArrayList<>();
        private final Set<Long> replaced = new TreeSet<>();
        private boolean same = true;
        private long missing;
        private long extra;

        public boolean same() {
            return same;
        }

        /** The first few, for people. */
        List<String> problems() {
            return problems;
        }

        /** The ids of the files whose footers are not those that the table knows. */
        Set<Long> replaced() {
            return replaced;
        }

        public Verification addTo(Verification ofIndex) {
            return new Verification(
                    ofIndex.exact() && same(),
                    ofIndex.instant(),
                    ofIndex.rows(),
                    ofIndex.missing() + missing,
                    ofIndex.extra() + extra,
                    ofIndex.duplicateKeys(),
                    Stream.concat(problems.stream(), ofIndex.problems().stream())
                            .toList());
        }

        private void add(long surplusRows, String problem) {
            same = false;
            missing += Math.max(0, -surplusRows);
            extra += Math.max(0, surplusRows);
            if (problems.size() < MOST_PROBLEMS) {
                problems.add(problem);
            }
        }
    }

    /** @param provenance null for a file that has been removed since */
    private record Held(DataFile file, @Nullable Provenance provenance, DeadRows dead) {
        long liveRows() {
            return file.rows() - dead.count();
        }
    }

    private final NodeContext node;
    private final Workers workers;
    private final TableState state;
    private final Following following;

    public SourceComparison(NodeContext node, TaskBoard board, Lifetime lifetime, TableState state) {
        this.node = node;
        this.workers = new Workers(node.scheduler(), board, lifetime, state.id());
        this.state = state;
        this.following = Objects.requireNonNull(state.following());
    }

    /** Empty if the source no longer has the instant's snapshot. */
    public Optional<Findings> compare(SourceHead head, long instant, Depth depth) {
        Map.Entry<Long, Snapshot> held = state.snapshots().floorEntry(instant);
        if (held == null || held.getValue().id() == SourceSnapshot.NO_ID) {
            return Optional.of(new Findings());
        }
        long id = held.getValue().id();
        try {
            return head.find(id).map(snapshot -> compare(head, snapshot, instant, depth));
        } catch (TidemarkException e) {
            if (Mirror.liesInSource(e)
                    && node.sources().look(following.source()).find(id).isEmpty()) {
                return Optional.empty();
            }
            throw e;
        }
    }

    /** For an instant that could not be compared. */
    public static Verification unproven(Verification ofIndex) {
        Findings none = new Findings();
        none.problems.add("The source has expired this snapshot, so the index was compared only with the table");
        return none.addTo(ofIndex);
    }

    /** The data files and delete files of the current snapshot. */
    Listing entries(SourceHead head) {
        return new Listing(state.files().live().files(), taker -> {
            List<SourceFile> some = new ArrayList<>();
            census(head, head.current(), following.spelled(), Depth.ENTRIES, item -> {
                some.add(item.file());
                if (some.size() == FILES_PER_SHARE) {
                    taker.accept(List.copyOf(some));
                    some.clear();
                }
            });
            taker.accept(some);
        });
    }

    /** Otherwise this server does the work. */
    boolean hasWorkers() {
        return state.header().level() >= FeatureLevel.declaredOn(TakeCensus.class)
                && workers.board().slots() > 0;
    }

    private Findings compare(SourceHead head, SourceSnapshot snapshot, long instant, Depth depth) {
        Holdings held = new Holdings(instant);
        Findings findings = new Findings();
        List<Item> unmatched = new ArrayList<>();
        census(head, snapshot, true, depth, item -> {
            if (held.take(item, one -> isEntry(one, item) && isFile(one, item) && one.dead.equals(item.dead()))
                    == null) {
                // A source that has moved differs in every file.
                if (unmatched.size() < FILES_PER_SHARE) {
                    unmatched.add(item);
                } else {
                    judge(item, held, findings);
                }
            }
        });
        unmatched.forEach(item -> judge(item, held, findings));
        held.left()
                .forEach(one -> findings.add(
                        one.liveRows(),
                        "The source lacks the table's entry of "
                                + one.file.source().location()));
        return findings;
    }

    private void judge(Item item, Holdings held, Findings findings) {
        String location = item.file().location();
        long liveRows =
                (item.footer() == null ? item.file().rows() : item.footer().rows())
                        - item.dead().count();
        Held near = held.take(item, one -> isEntry(one, item));
        if (near == null) {
            // Release 0.4.0 left empty files out, which changes no answer.
            if (item.footer() == null || item.footer().rows() > 0) {
                findings.add(-liveRows, "The table lacks the source's entry of " + location);
            }
        } else if (isFile(near, item)) {
            findings.add(
                    near.liveRows() - liveRows,
                    "The source deletes other rows of " + location + " than the table does: "
                            + item.dead().count() + " against " + near.dead.count());
        } else {
            findings.replaced.add(near.file.id());
            findings.add(near.liveRows() - liveRows, "The source has another file at " + location + " than the table");
        }
    }

    /** The files of an instant, each of which can stand for one entry. */
    private final class Holdings {
        private final long instant;
        private final FilesByLocation files = new FilesByLocation(state.files(), FileQuery.ANY);
        private final Map<Long, DeadRows> dead = new HashMap<>();
        private final Roaring64NavigableMap taken = new Roaring64NavigableMap();

        Holdings(long instant) {
            this.instant = instant;
            // Only logged deletes take reads of data files.
            boolean logged = !state.tail().log().runs().isEmpty();
            state.filesAt(instant, logged ? FileQuery.ANY : FileQuery.with(FileTrait.WITH_VECTOR))
                    .gather(Gatherers.windowFixed(VECTORS_AT_ONCE))
                    .map(some -> new CountDeadRows(some, KnownDeletes.of(state, some), instant))
                    .gather(Gatherers.windowFixed(atOnce()))
                    .forEach(tasks -> {
                        Iterator<DataFile> counted = tasks.stream()
                                .flatMap(task -> task.files().stream())
                                .iterator();
                        runAll(
                                tasks,
                                logged && hasWorkers(),
                                found -> found.byFile()
                                        .forEach(rows -> dead.compute(
                                                counted.next().id(), (_, _) -> rows.count() == 0 ? null : rows)));
                    });
        }

        /** It tries the live files first, since they match fewer entries. */
        @Nullable
        Held take(Item item, Predicate<Held> wanted) {
            Optional<Held> found = untaken(
                            files.at(item.file().location()).sorted(Comparator.comparing(DataFile::removed)))
                    .filter(wanted)
                    .findFirst();
            found.ifPresent(one -> taken.addLong(one.file.id()));
            return found.orElse(null);
        }

        Stream<Held> left() {
            return untaken(state.files().matching(FileQuery.withId(id -> !taken.contains(id))));
        }

        private Stream<Held> untaken(Stream<DataFile> some) {
            return some.filter(file -> file.visibleAt(instant) && !taken.contains(file.id()))
                    .map(file ->
                            new Held(file, state.provenanceOf(file.id()), dead.getOrDefault(file.id(), DeadRows.NONE)));
        }
    }

    private boolean isEntry(Held held, Item item) {
        Provenance listed = item.file().provenance();
        return held.provenance == null || held.provenance.equals(following.spelled() ? listed : listed.withSpelling(0));
    }

    private static boolean isFile(Held held, Item item) {
        ParquetSource known = held.file.source();
        ParquetSource found = item.footer();
        return found == null
                || (found.rows() == known.rows()
                        && found.size() == known.size()
                        && found.footerChecksum() == known.footerChecksum());
    }

    private void census(SourceHead head, SourceSnapshot snapshot, boolean spelled, Depth depth, Consumer<Item> each) {
        long rowsWithDeletes = depth == Depth.ENTRIES
                ? 0
                : state.tail().log().sourceKey() != null
                        ? state.files().live().rows()
                        : state.filesAt(state.instant(), FileTrait.WITH_VECTOR)
                                .mapToLong(DataFile::rows)
                                .sum();

        long tasksOfRows = rowsWithDeletes / node.settings().taskRows();
        long sharesOfRows = Math.max(Math.min(tasksOfRows, atOnce()), tasksOfRows / TASKS_OF_ROWS_PER_SHARE);
        int shares = Math.max(
                Math.ceilDiv(state.files().live().files(), FILES_PER_SHARE),
                Math.clamp(sharesOfRows, 1, MOST_SHARES_FOR_DELETES));
        String layout = head.layout(spelled);
        List<TakeCensus> tasks = IntStream.range(0, shares)
                .mapToObj(share -> new TakeCensus(layout, head.schema(), snapshot.listing(), share, shares, depth))
                .toList();
        runAll(tasks, hasWorkers(), found -> found.items().forEach(each));
    }

    /** A few at a time, so that their results fit the heap and other jobs keep their slots. */
    private <R> void runAll(List<? extends Task<R>> tasks, boolean onWorkers, Consumer<R> each) {
        for (var some : Groups.ofSize(tasks, atOnce())) {
            (onWorkers
                            ? workers.runAll(some, new TaskGroup(Lane.UPKEEP), () -> false).stream()
                            : some.stream().map(task -> task.run(node)))
                    .forEach(each);
        }
    }

    private int atOnce() {
        return Math.max(1, workers.board().slots() / SLOTS_PER_TASK);
    }
}
