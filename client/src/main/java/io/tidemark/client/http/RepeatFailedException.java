package io.tidemark.client.http;

import io.tidemark.core.TidemarkException;

/** The error that a repeated request got, after an earlier attempt that may have taken effect. */
public final class RepeatFailedException extends TidemarkException {
    RepeatFailedException(TidemarkException answer) {
        super(answer.code(), answer.getMessage(), answer);
    }
}
