package io.tidemark.engine.job;

import io.tidemark.core.Scheduler;
import io.tidemark.engine.RoundQueue;
import io.tidemark.timeline.state.SourceName;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/** Where the background rounds of all of a server's tables start. Commits, reads, builds and what a request asks for pass them by. */
public final class RoundQueues {
    /** A round may wait for a round of an earlier kind to start, and never for one of its own kind or a later one. */
    public enum Kind {
        /** Needs no worker, and so goes on while the others wait for one. */
        CHORE(32, 128),
        /** Keeps indexes and deletes up with the commits. */
        INDEXING(64, 192),
        /** Gives back space, or looks for damage. */
        UPKEEP(32, 128),
        /** Compares a table with its source. */
        COMPARISON(8, 32);

        private final int places;
        private final int mostAtOnce;

        Kind(int places, int mostAtOnce) {
            this.places = places;
            this.mostAtOnce = mostAtOnce;
        }
    }

    private final Scheduler scheduler;
    private final Map<Kind, RoundQueue> byKind = new EnumMap<>(Kind.class);
    private final Map<String, CatalogQueue> byCatalog = new ConcurrentHashMap<>();

    public RoundQueues(Scheduler scheduler) {
        this.scheduler = scheduler;
        for (Kind kind : Kind.values()) {
            byKind.put(kind, new RoundQueue(scheduler, kind.places, kind.mostAtOnce));
        }
    }

    public RoundQueue of(Kind kind) {
        return Objects.requireNonNull(byKind.get(kind));
    }

    /** Each catalog has its own, so one that is silent holds up no other. Delta tables share one. */
    public CatalogQueue of(SourceName source) {
        return byCatalog.computeIfAbsent(source.catalog(), _ -> new CatalogQueue(scheduler));
    }
}
