package io.tidemark.engine.lookup;

import io.tidemark.engine.task.Task;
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

    int count();

    /**
     * Empty if the task has failed or is late. The caller then does the work itself, and so meets any error first hand.
     *
     * @param worker the same number means the same worker, with its cache, while none joins or leaves
     */
    <R> Optional<R> tryRun(Task<R> task, int worker);
}
