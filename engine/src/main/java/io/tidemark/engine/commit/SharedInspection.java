package io.tidemark.engine.commit;

import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Storage;
import io.tidemark.engine.dispatch.TaskBoard;
import io.tidemark.engine.dispatch.TaskGroup;
import io.tidemark.engine.job.FooterReads;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.rpc.Result;
import io.tidemark.engine.task.Lane;
import io.tidemark.engine.task.Task;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.FooterPacks;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.TakeIn;
import io.tidemark.format.schema.Schema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Shares the inspection of a large commit's files with the workers. They take groups of files from the front and the server
 * from the back. It waits for them only while their results keep coming, so never for those that are busy, lost or unable to read
 * the files.
 *
 * @param node {@linkplain NodeContext#during during} the take-in
 */
public record SharedInspection(Storage node, TaskBoard board, String tableId, Schema schema) {
    private static final int LEAST_FILES = 256;
    private static final int TASKS_PER_SLOT = 4;
    private static final int LEAST_FILES_PER_TASK = 32;
    private static final int MOST_FILES_PER_TASK = 512;

    /** Beside so many, the server would add little, and it has their results to take. */
    private static final int SLOTS_THAT_NEED_NO_HELP = 32;

    private static final Duration LONGEST_WAIT_FOR_ANY_RESULT = Duration.ofSeconds(1);

    /** A file, and how its fields are to map to the table's columns. */
    public record Offer(String location, Binding binding) {
        ParquetSource inspect(Storage node, Schema schema) {
            return node.parquet().inspect(location, schema, binding);
        }
    }

    /** Returns the files in their order, or throws what this server finds wrong with one. */
    public List<ParquetSource> inspect(List<Offer> files, int parallelism) {
        return inspect(
                files,
                some -> node.parquet()
                        .inspectForBuilds(
                                tableId, some, Offer::location, parallelism, file -> file.inspect(node, schema)));
    }

    /**
     * Has those footers read that the take-in lacks.
     *
     * @param finished gets each step that lacked some, on any thread
     */
    static void survey(
            Storage node,
            TaskBoard board,
            String tableId,
            List<List<String>> steps,
            int parallelismHere,
            Consumer<List<String>> finished) {
        record Group(List<String> files, List<String> step, AtomicInteger leftOfStep) {
            void end(Consumer<List<String>> ifLast) {
                if (leftOfStep.decrementAndGet() == 0) {
                    ifLast.accept(step);
                }
            }
        }
        TakeIn takeIn = (TakeIn) node.store();
        List<List<Group>> bySteps = new ArrayList<>();
        int slots = board.slots();
        for (List<String> step : steps) {
            List<List<String>> unread =
                    Groups.ofSize(step, slots == 0 ? step.size() : FooterPacks.FILES_PER_PACK).stream()
                            .filter(some -> !some.stream().allMatch(takeIn::hasSurveyed))
                            .toList();
            AtomicInteger left = new AtomicInteger(unread.size());
            bySteps.add(unread.stream().map(some -> new Group(some, step, left)).toList());
        }
        // S3 limits the requests to each prefix, and neighbours share theirs.
        // Only as many steps as there are slots are open at once, since a crash loses those.
        int open = Math.clamp(slots, 1, steps.size());
        List<Group> groups = Groups.ofSize(Groups.interleaved(bySteps, open), open).stream()
                .flatMap(wave ->
                        Groups.scattered(wave.stream().flatMap(List::stream).toList()).stream())
                .toList();
        int parallelism = Math.min(parallelismHere, FooterReads.inEachOf(Math.min(slots, groups.size())));
        // Beside commits the server leaves nearly all to the workers.
        try (var _ = node.scheduler().bound(() -> true)) {
            share(
                    node,
                    board,
                    tableId,
                    groups.stream()
                            .map(group -> new SurveyFooters(tableId, group.files, parallelism))
                            .toList(),
                    (found, place) -> {
                        if (found.files().isEmpty()) {
                            return false;
                        }
                        found.addTo(takeIn);
                        groups.get(place).end(finished);
                        return true;
                    },
                    place -> {
                        new SurveyFooters(tableId, groups.get(place).files, parallelismHere).survey(node);
                        groups.get(place).end(finished);
                        if (slots > 0) {
                            node.scheduler().betweenSteps();
                        }
                    });
        }
    }

    boolean isWorthwhile(int files) {
        return files >= LEAST_FILES && board.slots() > 0;
    }

    /** @param here inspects files on this server */
    List<ParquetSource> inspect(List<Offer> files, Function<List<Offer>, List<ParquetSource>> here) {
        if (!isWorthwhile(files.size())
                || (node.store() instanceof TakeIn takeIn
                        && takeIn.hasSurveyed(files.getFirst().location()))) {
            return here.apply(files);
        }
        int perTask = Math.clamp(
                files.size() / (TASKS_PER_SLOT * Math.max(1, board.slots())),
                LEAST_FILES_PER_TASK,
                MOST_FILES_PER_TASK);
        List<List<Offer>> groups = Groups.ofSize(files, perTask);
        boolean defersChecks = node.store() instanceof TakeIn takeIn && takeIn.defersChecks();
        List<ReadFooters> tasks = groups.stream()
                .map(some -> new ReadFooters(schema, some, defersChecks, defersChecks ? tableId : null))
                .toList();
        Map<Integer, List<ParquetSource>> sources = new ConcurrentSkipListMap<>();
        share(
                node,
                board,
                tableId,
                tasks,
                (found, place) -> {
                    sources.put(place, found.sources());
                    return !found.sources().isEmpty();
                },
                place -> sources.put(place, here.apply(groups.get(place))));
        return sources.values().stream().flatMap(List::stream).toList();
    }

    /**
     * @param take gets each result as it comes, with its task's place, and returns whether it will do
     * @param here does the task at a place on this server
     */
    private static <R> void share(
            Storage node,
            TaskBoard board,
            String tableId,
            List<? extends Task<R>> tasks,
            BiPredicate<R, Integer> take,
            IntConsumer here) {
        TaskGroup group = new TaskGroup(Lane.BUILD, true);
        Set<Integer> begun = ConcurrentHashMap.newKeySet();
        List<CompletableFuture<Result>> results = IntStream.range(0, tasks.size())
                .mapToObj(place -> board.submit(
                        tableId,
                        "",
                        () -> {
                            begun.add(place);
                            return tasks.get(place);
                        },
                        group,
                        null))
                .toList();
        board.seal(group);
        AtomicInteger usable = new AtomicInteger();
        List<CompletableFuture<Boolean>> taken = IntStream.range(0, tasks.size())
                .mapToObj(place -> results.get(place)
                        .thenApply(result -> result.failure() == null
                                && take.test(result.get(tasks.get(place).resultType()), place)
                                && usable.incrementAndGet() > 0))
                .toList();
        try {
            int usableAtLastWait = 0;
            for (int last = tasks.size() - 1; last >= 0; last--) {
                while (usable.get() > usableAtLastWait
                        && (begun.contains(last) || board.slots() >= SLOTS_THAT_NEED_NO_HELP)) {
                    int before = usable.get();
                    if (node.scheduler().awaitDone(taken.get(last), LONGEST_WAIT_FOR_ANY_RESULT)) {
                        break;
                    }
                    usableAtLastWait = before;
                }
                if (results.get(last).cancel(false) || !node.scheduler().await(taken.get(last))) {
                    here.accept(last);
                }
            }
        } finally {
            results.forEach(result -> result.cancel(false));
        }
    }
}
