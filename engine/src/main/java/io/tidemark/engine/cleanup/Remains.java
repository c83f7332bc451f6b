package io.tidemark.engine.cleanup;

import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.log.Head;
import io.tidemark.timeline.log.Timeline;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * What a dropped table leaves on the store. Dropping is final, so any server may delete it. They do so again and again
 * for two days, because writers and workers that have not heard of the drop may still add objects.
 */
public final class Remains {
    private static final Duration FIRST_PAUSE = Duration.ofSeconds(10);
    private static final int MOST_DOUBLINGS = 13;

    private final ObjectStore store;
    private final Timeline timeline;
    private final AtomicInteger pauses = new AtomicInteger();

    public Remains(ObjectStore store, Timeline timeline) {
        this.store = store;
        this.timeline = timeline;
    }

    public boolean untouched() {
        return pauses.get() == 0;
    }

    public boolean mayGrow() {
        return pauses.get() <= MOST_DOUBLINGS;
    }

    public Duration nextPause() {
        return FIRST_PAUSE.multipliedBy(1L << pauses.getAndIncrement());
    }

    public void delete() {
        Head head = timeline.forgetDroppedContents();
        if (!head.state().header().keepsFiles()) {
            for (String folder :
                    List.of(head.state().paths().root(), head.state().paths().incoming())) {
                store.delete(store.list(folder, Integer.MAX_VALUE).stream()
                        .map(ObjectInfo::location)
                        .toList());
            }
        }
        timeline.log().writeCheckpoint(head);
        timeline.log().trimThrough(head.slot());
    }
}
