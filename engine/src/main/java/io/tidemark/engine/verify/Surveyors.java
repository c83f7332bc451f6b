package io.tidemark.engine.verify;

import io.tidemark.store.Slice;

/** The workers that share a large verification. */
public interface Surveyors {
    /** How many surveys they can take at once, which is 0 while there is no worker. */
    int slots();

    /** The measure of a survey, as in the settings. */
    long taskRows();

    /** Stores what many surveys need, for as long as the caller holds its pin. */
    Slice share(byte[] bytes);

    /** Waits for the result. Throws {@code unavailable} if no worker is left. */
    <R> R take(Survey<R> survey);
}
