package io.tidemark.engine.verify;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.Lifetime;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.cluster.dispatch.TaskBoard;
import io.tidemark.engine.cluster.dispatch.TaskGroup;
import io.tidemark.engine.cluster.rpc.Result;
import io.tidemark.engine.task.Lane;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Gives surveys to the workers that poll this server, whether or not it sequences the table. */
public final class BoardSurveyors implements Surveyors {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);
    private static final int TASKS_OF_A_LARGE_TABLE = 16;

    private final Scheduler scheduler;
    private final TaskBoard board;
    private final Lifetime lifetime;
    private final Map<Class<?>, TaskGroup> groups = new ConcurrentHashMap<>();

    private BoardSurveyors(Scheduler scheduler, TaskBoard board, Lifetime lifetime) {
        this.scheduler = scheduler;
        this.board = board;
        this.lifetime = lifetime;
    }

    /** Null if the work is better done on the server. */
    public static @Nullable Surveyors ifWorthwhile(
            NodeContext node, TaskBoard board, Lifetime lifetime, TableState state) {
        boolean worthwhile = state.files().live().rows()
                > TASKS_OF_A_LARGE_TABLE * node.settings().taskRows();
        return worthwhile ? new BoardSurveyors(node.scheduler(), board, lifetime) : null;
    }

    @Override
    public int slots() {
        return board.slots();
    }

    @Override
    public <R> R take(Survey<R> survey) {
        TaskGroup group = groups.computeIfAbsent(survey.resultType(), _ -> new TaskGroup(Lane.UPKEEP));
        CompletableFuture<Result> result = board.submit(new TakeSurvey<>(survey), group);
        try {
            while (!scheduler.awaitDone(result, CHECK_INTERVAL)) {
                scheduler.betweenSteps();
                if (slots() == 0 || !lifetime.alive()) {
                    throw ErrorCode.UNAVAILABLE.error("No worker is left to read the index. Repeat the request.");
                }
            }
            return scheduler.await(result).get(survey.resultType());
        } finally {
            result.cancel(false);
        }
    }
}
