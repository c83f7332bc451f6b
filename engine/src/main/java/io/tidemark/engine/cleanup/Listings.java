package io.tidemark.engine.cleanup;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.dispatch.TaskGroup;
import io.tidemark.engine.job.Effort;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.NamedObjects;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.task.Lane;
import io.tidemark.store.ListPage;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Lists a table's folders for cleanup. A worker lists a long one, and sends back only what may be garbage. Of a huge one, each round takes a stretch. */
final class Listings {
    /** By default a folder is long from 4,096 objects, or five requests. */
    private static final int TASK_ROWS_PER_OBJECT = 1024;

    /** By default a stretch has 131,072 objects. */
    private static final int PAGES_PER_STRETCH = 64;

    private static final int OBJECTS_PER_REQUEST = 1000;
    private static final int PASSES_PER_PERIOD_OF_ERASURE = 4;

    private final Term term;
    private final Map<String, String> stretchEnds = new ConcurrentHashMap<>();
    private final Set<String> expired = new ConcurrentSkipListSet<>();
    private final Map<String, Integer> lastLengths = new ConcurrentHashMap<>();

    Listings(Term term) {
        this.term = term;
    }

    /** These files are about to expire, and should not wait for their stretch. */
    void expect(TableState state, List<DataFile> files) {
        if (isHuge(state)) {
            files.stream()
                    .map(file -> file.source().location())
                    .filter(location -> location.startsWith(state.paths().root()))
                    .forEach(expired::add);
        }
    }

    /** As {@link #forEachStretch}, for a folder whose objects are judged together. */
    List<String> of(TableState state, RootListing root, String folder, Effort effort) {
        List<String> all = new ArrayList<>();
        forEachStretch(state, root, folder, effort, all::addAll);
        return all;
    }

    /** A purge needs listings that a store with the wrong disk cannot pass. A folder store would read all names to give the first. */
    RootListing ofRoot(TableState state, Effort effort) {
        ObjectStore store = term.node().store();
        return effort == Effort.PURGE || (store.distance().near() && isHuge(state))
                ? RootListing.NONE
                : RootListing.of(store, state.paths(), longFrom());
    }

    private int longFrom() {
        return Math.toIntExact(Math.ceilDiv(term.settings().taskRows(), TASK_ROWS_PER_OBJECT) + 1);
    }

    /** For a folder whose old objects come first. */
    void forEachStretchBefore(RootListing root, String folder, String end, Consumer<List<String>> stretches) {
        if (root.hasAllOf(folder)) {
            stretches.accept(root.objectsIn(folder).stream()
                    .filter(location -> location.compareTo(end) < 0)
                    .toList());
            return;
        }
        List<String> page = List.of(folder);
        do {
            page = term.node().store().listAfter(folder, page.getLast(), OBJECTS_PER_REQUEST).stream()
                    .map(ObjectInfo::location)
                    .filter(location -> location.compareTo(end) < 0)
                    .toList();
            stretches.accept(page);
        } while (page.size() == OBJECTS_PER_REQUEST);
    }

    /** Gives at least those objects that the state does not name, or in a huge folder some of them. Throws {@code unavailable} if a store of the folder is away. */
    void forEachStretch(
            TableState state, RootListing root, String folder, Effort effort, Consumer<List<String>> stretches) {
        if (isHuge(state)
                && List.of(state.paths().work(), state.paths().uploads()).contains(folder)) {
            ofHuge(state, folder, effort, stretches);
            return;
        }
        if (root.hasAllOf(folder)) {
            lastLengths.remove(folder);
            stretches.accept(root.objectsIn(folder));
            return;
        }
        if (term.board().slots() == 0 || state.header().level() < ListUnnamed.PAGES_LEVEL) {
            Stretches.of(term.node().store(), folder, term.scheduler().heap()).forEach(stretches);
            return;
        }
        int longFrom = longFrom();
        if (lastLengths.getOrDefault(folder, 0) < longFrom) {
            List<ObjectInfo> first = term.node().store().list(folder, longFrom);
            lastLengths.put(folder, first.size());
            if (first.size() < longFrom) {
                stretches.accept(first.stream().map(ObjectInfo::location).toList());
                return;
            }
        }
        ofLong(state, folder, effort, stretches);
    }

    private void ofLong(TableState state, String folder, Effort effort, Consumer<List<String>> stretches) {
        int length = stretchLength();
        try (Job job = Job.pinned(term, Pin.Kind.CLEAN, effort.patience())) {
            ListUnnamed whole = ListUnnamed.of(
                    folder, job.pin(), NamedObjects.of(state, FileQuery.without(FileTrait.OUTSIDE_STORE)));
            int listed = 0;
            for (String from = ListPage.START; from != null; ) {
                ListUnnamed.Found found = onAWorker(job, whole.page(from, length));
                stretches.accept(found.locations());
                listed += found.listed();
                from = found.next();
            }
            lastLengths.put(folder, listed);
        }
    }

    private int stretchLength() {
        return Math.min(
                PAGES_PER_STRETCH * term.settings().filesPerPage(),
                Stretches.length(term.scheduler().heap()));
    }

    private boolean isHuge(TableState state) {
        return state.files().pages().values().stream()
                        .filter(page -> !page.files().allHave(FileTrait.OUTSIDE_STORE))
                        .count()
                > PAGES_PER_STRETCH;
    }

    /** A term begins at a random name, since terms may be too short for a pass. Names begin with a hash. */
    private void ofHuge(TableState state, String folder, Effort effort, Consumer<List<String>> stretches) {
        Set<String> expected = expired.stream()
                .filter(location -> location.startsWith(folder))
                .collect(Collectors.toCollection(TreeSet::new));
        expired.removeAll(expected);
        stretches.accept(List.copyOf(expected));
        int perRound = PAGES_PER_STRETCH * term.settings().filesPerPage();
        int stretch = stretchLength();
        double share = (double) PASSES_PER_PERIOD_OF_ERASURE
                * term.settings().cleanMillis()
                / (state.header().retention().eraseSeconds() * 1000 + 1);
        double wanted = effort == Effort.PURGE || share >= 1
                ? Double.POSITIVE_INFINITY
                : Math.max(perRound, share * state.files().stored().files());
        String start = stretchEnds.computeIfAbsent(
                folder, _ -> folder + term.scheduler().uniqueName());
        String after = start;
        boolean wrapped = false;
        for (long seen = 0; seen < wanted && !(wrapped && after.compareTo(start) >= 0); ) {
            ListUnnamed task = new ListUnnamed(folder, 0, new long[0]).stretch(after, stretch);
            List<String> listed = (term.board().slots() == 0
                            ? available(task.run(term.node()))
                            : onAWorker(task, effort))
                    .locations();
            Set<String> named = NamedObjects.among(state, listed);
            // The last stretch of a pass may reach into its first.
            boolean lapping = wrapped;
            stretches.accept(listed.stream()
                    .filter(location -> !named.contains(location)
                            && !expected.contains(location)
                            && !(lapping && location.compareTo(start) > 0))
                    .toList());
            seen += listed.size();
            if (listed.size() < stretch && wrapped) {
                break;
            }
            wrapped |= listed.size() < stretch;
            after = listed.size() < stretch ? folder : listed.getLast();
        }
        stretchEnds.put(folder, after);
    }

    private ListUnnamed.Found onAWorker(ListUnnamed task, Effort effort) {
        try (Job job = Job.pinned(term, Pin.Kind.CLEAN, effort.patience())) {
            return onAWorker(job, task);
        }
    }

    private static ListUnnamed.Found onAWorker(Job job, ListUnnamed task) {
        return available(job.await(job.run(task, new TaskGroup(Lane.UPKEEP, true))));
    }

    private static ListUnnamed.Found available(ListUnnamed.Found found) {
        if (found.unavailable() instanceof String why) {
            throw ErrorCode.UNAVAILABLE.error(why);
        }
        return found;
    }
}
