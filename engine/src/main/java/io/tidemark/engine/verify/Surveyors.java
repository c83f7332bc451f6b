package io.tidemark.engine.verify;

/** The workers that share a large verification. */
public interface Surveyors {
    /** How many surveys they can take at once, which is 0 while there is no worker. */
    int slots();

    /** Waits for the result. Throws {@code unavailable} if no worker is left. */
    <R> R take(Survey<R> survey);
}
