package io.tidemark.engine.lookup;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.task.Task;
import io.tidemark.store.ObjectStore;
import java.util.Optional;

/** The workers to which a server hands the heavy parts of its reads. */
public interface ReadWorkers {
    ReadWorkers NONE = new ReadWorkers() {
        @Override
        public int count() {
            return 0;
        }

        @Override
        public <R> Optional<R> tryRun(Task<R> task, int worker) {
            return Optional.empty();
        }
    };

    /** How many files a task reads at once: one for each core on a near store, and more where they mostly wait. */
    static int parallelism(ObjectStore store) {
        return Math.min(64, 2 * store.distance().usefulParallelism());
    }

    int count();

    /**
     * Empty if the task has failed or is late. The caller then does the work itself, and so meets any error first hand.
     *
     * @param worker the same number means the same worker, with its cache, while none joins or leaves
     */
    <R> Optional<R> tryRun(Task<R> task, int worker);

    /** Waits for a task that no read waits for. */
    default <R> R runAsUpkeep(Task<R> task) {
        throw noWorker();
    }

    static TidemarkException noWorker() {
        return ErrorCode.UNAVAILABLE.error("No worker is running");
    }
}
