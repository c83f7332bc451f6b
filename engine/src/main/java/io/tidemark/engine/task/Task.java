package io.tidemark.engine.task;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidemark.engine.NodeContext;

/** Self-contained work for any worker. It writes only under new names, so it can run twice. {@code WireTypes} lists each. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public interface Task<R> {
    R run(NodeContext node);

    Class<R> resultType();

    /** The same for the tasks of one table that a job would make again after this one has failed. */
    default String subject() {
        return getClass().getSimpleName();
    }
}
