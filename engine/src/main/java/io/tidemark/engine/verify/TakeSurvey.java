package io.tidemark.engine.verify;

import io.tidemark.engine.NodeContext;
import io.tidemark.engine.task.Task;

/** Does a part of a verification. */
public record TakeSurvey<R>(Survey<R> survey) implements Task<R> {
    @Override
    public R run(NodeContext node) {
        return survey.take(node);
    }

    @Override
    public Class<R> resultType() {
        return survey.resultType();
    }
}
