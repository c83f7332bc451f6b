package io.tidemark.engine.cleanup;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.cluster.dispatch.TaskGroup;
import io.tidemark.engine.job.Effort;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.NamedObjects;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.task.Lane;
import io.tidemark.store.ObjectInfo;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Lists a table's folders for cleanup. A worker lists a long one, and sends back only what may be garbage. */
final class Listings {
    /** By default a folder is long from 4,096 objects, or five requests. */
    private static final int TASK_ROWS_PER_OBJECT = 1024;

    private final Term term;
    private final Map<String, Integer> lastLengths = new ConcurrentHashMap<>();

    Listings(Term term) {
        this.term = term;
    }

    /** At least those objects that the state does not name. Throws {@code unavailable} if a store of the folder is away. */
    List<String> of(TableState state, String folder, Effort effort) {
        long longFrom = Math.ceilDiv(term.settings().taskRows(), TASK_ROWS_PER_OBJECT) + 1;
        if (lastLengths.getOrDefault(folder, 0) < longFrom || term.board().slots() == 0) {
            int limit = term.board().slots() == 0 ? Integer.MAX_VALUE : Math.toIntExact(longFrom);
            List<ObjectInfo> first = term.node().store().list(folder, limit);
            lastLengths.put(folder, first.size());
            if (first.size() < limit) {
                return first.stream().map(ObjectInfo::location).toList();
            }
        }
        try (Job job = Job.pinned(term, Pin.Kind.CLEAN, effort.patience())) {
            ListUnnamed.Found found = job.await(job.run(
                    ListUnnamed.of(folder, job.pin(), NamedObjects.of(state)), new TaskGroup(Lane.UPKEEP, true)));
            if (found.unavailable() instanceof String why) {
                throw ErrorCode.UNAVAILABLE.error(why);
            }
            lastLengths.put(folder, found.listed());
            return found.locations();
        }
    }
}
