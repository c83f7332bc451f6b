package io.tidemark.engine.verify;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidemark.engine.liveness.Readers;

/** A self-contained part of a verification, which a server or any worker can take. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({@JsonSubTypes.Type(FileSurvey.class), @JsonSubTypes.Type(EntrySurvey.class)})
public interface Survey<R> {
    R take(Readers readers);

    Class<R> resultType();
}
