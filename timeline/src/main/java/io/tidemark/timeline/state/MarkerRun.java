package io.tidemark.timeline.state;

import io.tidemark.core.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some {@link Marker}s, one for each key.
 *
 * @param greatest of their ranks
 * @param timeMillis about when they were committed, which only decides what is merged
 * @param held all of them, unless they are stored
 * @param location of an object that has a twin
 */
@Since(6)
public record MarkerRun(
        long count,
        long greatest,
        long timeMillis,
        List<Marker> held,
        @Nullable String location) {}
