package io.tidemark.engine.verify;

import io.tidemark.engine.Storage;
import io.tidemark.engine.task.StorageTask;

/** Does a part of a verification. */
public record TakeSurvey<R>(Survey<R> survey) implements StorageTask<R> {
    @Override
    public R run(Storage node) {
        return survey.take(node);
    }

    @Override
    public Class<R> resultType() {
        return survey.resultType();
    }
}
