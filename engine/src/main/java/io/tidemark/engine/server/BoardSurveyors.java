package io.tidemark.engine.server;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.Settings;
import io.tidemark.engine.dispatch.Lane;
import io.tidemark.engine.dispatch.TaskGroup;
import io.tidemark.engine.read.Survey;
import io.tidemark.engine.read.Surveyors;
import io.tidemark.engine.rpc.Result;
import io.tidemark.engine.task.TakeSurvey;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Gives one verification's surveys to the workers that poll this server, whether or not it sequences the table. */
final class BoardSurveyors implements Surveyors {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);
    private static final int TASKS_OF_A_LARGE_TABLE = 16;

    private final Host host;
    private final Map<Class<?>, TaskGroup> groups = new ConcurrentHashMap<>();

    BoardSurveyors(Host host) {
        this.host = host;
    }

    /** Each worker holds the whole tail, so a very long one keeps the work on the server, which has it already. */
    static boolean worthwhile(Host host, TableState state) {
        Settings settings = host.node().settings();
        return host.board().slots() > 0
                && state.files().live().rows() > TASKS_OF_A_LARGE_TABLE * settings.taskRows()
                && state.tail().keyCount() <= 2 * settings.settleKeys();
    }

    @Override
    public int slots() {
        return host.board().slots();
    }

    @Override
    public <R> R take(Survey<R> survey) {
        TaskGroup group = groups.computeIfAbsent(survey.resultType(), _ -> new TaskGroup(Lane.UPKEEP));
        CompletableFuture<Result> result = host.board().submit(new TakeSurvey<>(survey), group);
        try {
            while (!host.node().scheduler().awaitDone(result, CHECK_INTERVAL)) {
                if (slots() == 0 || !host.lifetime().alive()) {
                    throw ErrorCode.UNAVAILABLE.error("The verification lost its workers. Repeat the request.");
                }
            }
            return host.node().scheduler().await(result).get(survey.resultType());
        } finally {
            result.cancel(false);
        }
    }
}
