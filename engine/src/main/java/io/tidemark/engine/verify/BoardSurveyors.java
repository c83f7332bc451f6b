package io.tidemark.engine.verify;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.Lifetime;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.dispatch.TaskBoard;
import io.tidemark.engine.dispatch.TaskGroup;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.rpc.Result;
import io.tidemark.engine.task.Output;
import io.tidemark.store.Slice;
import io.tidemark.timeline.state.FileSet;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Gives surveys to the workers that poll this server, whether or not it sequences the table. */
public final class BoardSurveyors implements Surveyors {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);
    private static final int TASKS_OF_A_LARGE_TABLE = 16;
    private static final int MOST_FILES_ON_THE_SERVER = 1024;

    private final NodeContext node;
    private final TaskBoard board;
    private final BooleanSupplier wanted;
    private final TableState state;
    private final boolean unasked;
    private final Map<Class<?>, TaskGroup> groups = new ConcurrentHashMap<>();

    private BoardSurveyors(
            NodeContext node, TaskBoard board, BooleanSupplier wanted, TableState state, boolean unasked) {
        this.node = node;
        this.board = board;
        this.wanted = wanted;
        this.state = state;
        this.unasked = unasked;
    }

    /** Null if the work is better done on the server. The state has the caller's pin. */
    public static @Nullable Surveyors ifWorthwhile(
            NodeContext node, TaskBoard board, Lifetime lifetime, TableState state) {
        FileSet.Totals live = state.files().live();
        long taskRows = node.settings().taskRows();
        boolean worthwhile = live.rows() > TASKS_OF_A_LARGE_TABLE * taskRows
                || (board.slots() > 0 && (live.rows() > taskRows || live.files() > MOST_FILES_ON_THE_SERVER));
        return worthwhile ? new BoardSurveyors(node, board, lifetime::alive, state, false) : null;
    }

    /** For work that takes half of the slots, and fails rather than fall to the server. */
    static Surveyors unasked(Term term, TableState pinned, BooleanSupplier wanted) {
        return new BoardSurveyors(term.node(), term.board(), wanted, pinned, true);
    }

    @Override
    public int slots() {
        return unasked ? Math.max(1, board.slots() / 2) : board.slots();
    }

    @Override
    public long taskRows() {
        return node.settings().taskRows();
    }

    /** A cleanup that takes this name for garbage has begun after the caller's pin, which holds all that is written under its state. */
    @Override
    public Slice share(byte[] bytes) {
        String location = new Output(state.paths().workPrefix(state.instant()))
                .names(node, "roster")
                .get();
        node.store().put(location, bytes);
        return new Slice(location, 0, bytes.length);
    }

    @Override
    public <R> R take(Survey<R> survey) {
        checkWanted();
        TaskGroup group = groups.computeIfAbsent(survey.getClass(), _ -> TaskGroup.ofOnePass());
        CompletableFuture<Result> result = board.submit(state.id(), new TakeSurvey<>(survey), group, null);
        try {
            while (!node.scheduler().awaitDone(result, CHECK_INTERVAL)) {
                node.scheduler().betweenSteps();
                checkWanted();
                if (board.slots() == 0) {
                    throw ErrorCode.UNAVAILABLE.error("No worker is left to read the index. Repeat the request.");
                }
            }
            return node.scheduler().await(result).get(survey.resultType());
        } finally {
            result.cancel(false);
        }
    }

    private void checkWanted() {
        if (!wanted.getAsBoolean()) {
            throw ErrorCode.UNAVAILABLE.error("The index is gone, or this server no longer serves its table");
        }
    }
}
