package io.tidemark.engine.commit;

import io.tidemark.engine.NodeContext;
import io.tidemark.engine.cluster.dispatch.TaskBoard;
import io.tidemark.engine.cluster.dispatch.TaskGroup;
import io.tidemark.engine.cluster.rpc.Result;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.task.Lane;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.TakeIn;
import io.tidemark.format.schema.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Shares the inspection of a large commit's files with the workers. They take groups of files from the front and the server
 * from the back, so a commit never waits for workers that are busy, lost or unable to read its files.
 *
 * @param node {@linkplain NodeContext#during during} the take-in
 */
public record SharedInspection(NodeContext node, TaskBoard board, String tableId, Schema schema) {
    private static final int LEAST_FILES = 256;
    private static final int TASKS_PER_SLOT = 4;
    private static final int LEAST_FILES_PER_TASK = 32;
    private static final int MOST_FILES_PER_TASK = 512;

    /** A file, and how its fields are to map to the table's columns. */
    public record Offer(String location, Binding binding) {
        ParquetSource inspect(NodeContext node, Schema schema) {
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
        TaskGroup group = new TaskGroup(Lane.BUILD, true);
        List<CompletableFuture<Result>> tasks = groups.stream()
                .map(some -> board.submit(
                        tableId,
                        new ReadFooters(schema, some, defersChecks, defersChecks ? tableId : null),
                        group,
                        null))
                .toList();
        // Each is decoded as it comes, and not all by this thread at the end.
        List<CompletableFuture<List<ParquetSource>>> results = tasks.stream()
                .map(task -> task.thenApply(SharedInspection::sourcesIn))
                .toList();
        try {
            List<List<ParquetSource>> found = new ArrayList<>();
            for (int last = groups.size() - 1; last >= 0; last--) {
                List<ParquetSource> sources = tasks.get(last).cancel(false)
                        ? List.of()
                        : node.scheduler().await(results.get(last));
                found.add(sources.isEmpty() ? here.apply(groups.get(last)) : sources);
            }
            return found.reversed().stream().flatMap(List::stream).toList();
        } finally {
            tasks.forEach(task -> task.cancel(false));
        }
    }

    private static List<ParquetSource> sourcesIn(Result result) {
        return result.failure() != null
                ? List.of()
                : result.get(ReadFooters.Found.class).sources();
    }
}
