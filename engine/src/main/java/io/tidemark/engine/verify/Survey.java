package io.tidemark.engine.verify;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidemark.engine.Storage;

/** A self-contained part of a verification, which any worker can take. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
    @JsonSubTypes.Type(FileSurvey.class),
    @JsonSubTypes.Type(EntrySurvey.class),
    @JsonSubTypes.Type(SuspectSurvey.class),
    @JsonSubTypes.Type(RowSurvey.class)
})
public interface Survey<R> {
    R take(Storage node);

    Class<R> resultType();
}
