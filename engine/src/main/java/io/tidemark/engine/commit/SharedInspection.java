package io.tidemark.engine.commit;

import io.tidemark.engine.cluster.dispatch.TaskGroup;
import io.tidemark.engine.cluster.rpc.Result;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.task.Lane;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Shares the inspection of a large commit's files with the workers. They take groups of files from the front and the server
 * from the back, so a commit never waits for workers that are busy, lost or unable to read its files.
 */
record SharedInspection(Term term, Schema schema) {
    private static final int LEAST_FILES = 1024;
    private static final int TASKS_PER_SLOT = 4;
    private static final int LEAST_FILES_PER_TASK = 64;
    private static final int MOST_FILES_PER_TASK = 512;

    boolean isWorthwhile(List<String> files) {
        return files.size() >= LEAST_FILES && term.board().slots() > 0;
    }

    /** @param here inspects files on this server */
    List<ParquetSource> inspect(List<String> files, Function<List<String>, List<ParquetSource>> here) {
        int perTask = Math.clamp(
                files.size() / (TASKS_PER_SLOT * Math.max(1, term.board().slots())),
                LEAST_FILES_PER_TASK,
                MOST_FILES_PER_TASK);
        List<List<String>> groups = Groups.ofSize(files, perTask);
        TaskGroup group = new TaskGroup(Lane.BUILD, true);
        List<CompletableFuture<Result>> tasks = groups.stream()
                .map(some -> term.board().submit(term.state().id(), new ReadFooters(schema, some), group, null))
                .toList();
        try {
            List<List<ParquetSource>> found = new ArrayList<>();
            for (int last = groups.size() - 1; last >= 0; last--) {
                List<ParquetSource> sources = withdrawOrTake(tasks.get(last));
                found.add(sources.isEmpty() ? here.apply(groups.get(last)) : sources);
            }
            return found.reversed().stream().flatMap(List::stream).toList();
        } finally {
            tasks.forEach(task -> task.cancel(false));
        }
    }

    private static List<ParquetSource> withdrawOrTake(CompletableFuture<Result> task) {
        return task.cancel(false) || task.resultNow().failure() != null
                ? List.of()
                : task.resultNow().get(ReadFooters.Found.class).sources();
    }
}
