package io.tidemark.node;

import io.tidemark.core.Scheduler;
import io.tidemark.core.StoreFault;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.FolderStore;
import io.tidemark.store.s3.S3Errors;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats a step of a node's start while the store is out of reach, unmounted, overloaded or full. If the store refuses, it fails. */
public final class StoreWait {
    /** Starts what {@code /health} says meanwhile. */
    public static final String WAITING = "Waiting for the store";

    private static final Logger LOG = LoggerFactory.getLogger(StoreWait.class);
    private static final int LONGEST_PAUSE_SECONDS = 5;

    private final Scheduler scheduler;
    private final Consumer<String> explain;

    StoreWait(Scheduler scheduler, Consumer<String> explain) {
        this.scheduler = scheduler;
        this.explain = explain;
    }

    void until(Runnable step) {
        Supplier<Boolean> attempt = () -> {
            step.run();
            return true;
        };
        retrying(attempt, attempt);
    }

    <T> T retrying(Supplier<T> first, Supplier<T> again) {
        for (int failures = 0; ; failures++) {
            try {
                T result = (failures == 0 ? first : again).get();
                explain.accept("");
                return result;
            } catch (TidemarkException e) {
                if (!S3Errors.mayPass(e) && !FolderStore.isFull(e) && !StoreFault.is(StoreFault.Kind.AWAY, e)) {
                    throw e;
                }
                String reason = WAITING + ". If this goes on, check its address and its free space. " + e.getMessage();
                LOG.warn("{}", reason);
                explain.accept(reason);
            }
            scheduler.sleep(Duration.ofSeconds(Math.min(failures + 1, LONGEST_PAUSE_SECONDS)));
        }
    }
}
