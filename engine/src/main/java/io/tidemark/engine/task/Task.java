package io.tidemark.engine.task;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidemark.engine.NodeContext;

/** Self-contained work for any worker. It writes only under new names, so it can run twice. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
    @JsonSubTypes.Type(IndexFiles.class),
    @JsonSubTypes.Type(IndexRows.class),
    @JsonSubTypes.Type(MergeRange.class),
    @JsonSubTypes.Type(PackKeys.class),
    @JsonSubTypes.Type(FindSuspects.class),
    @JsonSubTypes.Type(SettleFiles.class),
    @JsonSubTypes.Type(CompactFiles.class),
    @JsonSubTypes.Type(TakeSurvey.class),
    @JsonSubTypes.Type(DeleteObjects.class)
})
public interface Task<R> {
    R run(NodeContext node);

    Class<R> resultType();
}
