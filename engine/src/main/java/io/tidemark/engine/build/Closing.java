package io.tidemark.engine.build;

import io.tidemark.engine.cluster.dispatch.TaskGroup;
import io.tidemark.engine.cluster.rpc.Result;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.task.Lane;
import io.tidemark.engine.task.Output;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.part.Part;
import io.tidemark.format.part.UploadName;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.Shard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps new debt from coming while a build pays off the old. Meanwhile a commit that lacks entries waits before the lock,
 * until workers have made them or the index is ready.
 */
public final class Closing {
    /** A commit of more files is likely to take longer than the rest of the debt, so it only waits. */
    private static final int MOST_TASKS_OF_A_COMMIT = 64;

    /** Well within the time that a commit has. */
    private static final long MOST_WAIT_MILLIS = 10_000;

    /** One build's try. It is spoilt, and ends, when a commit has waited in vain. */
    final class Window implements AutoCloseable {
        private final IndexSpec index;
        private final Duration longestWait;

        private Window(IndexSpec index, Duration longestWait) {
            this.index = index;
            this.longestWait = longestWait;
        }

        boolean isOpen() {
            return windows.contains(this);
        }

        @Override
        public void close() {
            windows.remove(this);
            term.changes().raise();
        }
    }

    private record Gap(int part, ParquetSource file, Window window) {}

    private final Term term;
    private final List<Window> windows = new CopyOnWriteArrayList<>();
    private final TaskGroup quick = new TaskGroup(Lane.QUICK);
    private final TaskGroup large = new TaskGroup(Lane.UPKEEP, true);

    Closing(Term term) {
        this.term = term;
    }

    Window open(IndexSpec index, Duration longestWait) {
        Window window = new Window(index, longestWait);
        windows.add(window);
        return window;
    }

    /** Returns the parts with whatever entries were made in time. They are stored under the upload's name. */
    public List<Part> withEntries(List<Part> parts, UploadName upload) {
        List<Gap> gaps = gapsIn(parts);
        if (gaps.isEmpty()) {
            return parts;
        }
        Map<Gap, CompletableFuture<Result>> tasks = new LinkedHashMap<>();
        if (gaps.size() <= MOST_TASKS_OF_A_COMMIT) {
            gaps.forEach(gap -> tasks.put(gap, submit(gap, upload)));
        }
        try {
            hold(
                    Duration.ofMillis(Math.min(term.settings().closingWaitMillis(), MOST_WAIT_MILLIS)),
                    () -> gaps.stream()
                            .filter(gap -> !succeeded(tasks.get(gap)))
                            .map(Gap::window));
        } finally {
            tasks.values().forEach(task -> task.cancel(false));
        }
        List<Part> covered = new ArrayList<>(parts);
        tasks.forEach((gap, task) -> {
            if (succeeded(task)) {
                Part part = covered.get(gap.part());
                Map<Long, List<Shard>> entries = new TreeMap<>(part.entries());
                entries.put(
                        gap.window().index.id(),
                        task.resultNow().get(Shards.class).list());
                covered.set(gap.part(), new Part(part.data(), part.keys(), entries));
            }
        });
        return covered;
    }

    /** For a record that adds files and can carry no entries. Returns once no build is closing. */
    public void letFinish() {
        List<Window> now = List.copyOf(windows);
        if (!now.isEmpty()) {
            hold(Duration.ofDays(1), now::stream);
        }
    }

    private void hold(Duration limit, Supplier<Stream<Window>> wouldSpoil) {
        long startNanos = term.scheduler().nanoTime();
        Duration longest = wouldSpoil
                .get()
                .map(window -> window.longestWait)
                .max(Duration::compareTo)
                .orElse(Duration.ZERO);
        if (!term.awaitCondition(
                Collections.min(List.of(longest, limit)), () -> wouldSpoil.get().noneMatch(Window::isOpen))) {
            wouldSpoil.get().forEach(Window::close);
        }
        term.node()
                .metrics()
                .timer("tidemark.commit.closing.wait")
                .record(term.scheduler().since(startNanos));
    }

    private List<Gap> gapsIn(List<Part> parts) {
        List<Gap> gaps = new ArrayList<>();
        for (Window window : windows) {
            for (int i = 0; i < parts.size(); i++) {
                Part part = parts.get(i);
                if (part.data() instanceof ParquetSource file
                        && file.rows() > 0
                        && !part.entries().containsKey(window.index.id())) {
                    gaps.add(new Gap(i, file, window));
                }
            }
        }
        return gaps;
    }

    private CompletableFuture<Result> submit(Gap gap, UploadName upload) {
        Output output = new Output(term.state().paths().upload(upload, ""));
        CompletableFuture<Result> task = term.board()
                .submit(
                        term.state().id(),
                        new IndexFiles(gap.window().index, List.of(gap.file()), IndexFiles.Purpose.LATER_FILES, output),
                        DebtPayer.isQuick(term, gap.file().rows()) ? quick : large,
                        null);
        task.thenRun(term.changes()::raise);
        return task;
    }

    private static boolean succeeded(@Nullable CompletableFuture<Result> task) {
        return task != null
                && task.state() == Future.State.SUCCESS
                && task.resultNow().failure() == null;
    }
}
