package io.tidemark.engine.cleanup;

import io.tidemark.engine.Storage;
import io.tidemark.engine.job.Effort;
import io.tidemark.store.Unfinished;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What killed writers leave of a table's objects. Discarding a write that still runs only makes it fail. */
record UnfinishedWrites(Storage node, TableState state) {
    private static final Duration LEAST_PATIENCE = Duration.ofMinutes(1);

    /** Discards those that can no longer become a part of the table. */
    void discardUseless(Effort effort) {
        Garbage garbage = new Garbage(state);
        TableLog log = new TableLog(node.store(), state.id());
        long checkpoint = log.latestCheckpointSlot();
        node.store().discardUnfinished(folders(), write -> {
            if (write.target() instanceof String target) {
                if (garbage.includes(target)
                        || log.isTrimmedBy(checkpoint, target)
                        || log.isPageLeftBy(state, target)) {
                    return true;
                }
                if (effort == Effort.PURGE && isMadeOnDemand(target)) {
                    return isOlder(write, LEAST_PATIENCE.toMillis());
                }
                if (state.paths().pinOf(target).isPresent()
                        || state.paths().uploadOf(target).isPresent()) {
                    return false;
                }
            }
            return isOld(write);
        });
    }

    /** Leaves out what is a second name of an object in use, and the log's records of the present. */
    Stream<Unfinished> withOtherBytes(Predicate<String> named) {
        TableLog log = new TableLog(node.store(), state.id());
        long checkpoint = log.latestCheckpointSlot();
        return node.store().discardUnfinished(folders(), _ -> false).stream()
                .filter(write -> !(write.target() instanceof String target)
                        || (target.startsWith(TableLog.folderOf(state.id()))
                                ? log.isTrimmedBy(checkpoint, target) || log.isPageLeftBy(state, target)
                                : !named.test(target)
                                        && !target.startsWith(state.paths().ages())));
    }

    private boolean isOld(Unfinished write) {
        long patience =
                Math.max(LEAST_PATIENCE.toMillis(), state.header().retention().requestSeconds() * 1000);
        return isOlder(write, patience);
    }

    private boolean isOlder(Unfinished write, long millis) {
        return node.scheduler().nowMillis() - write.sinceMillis() > millis;
    }

    /** No commit names these, and the next reader writes them again. */
    private boolean isMadeOnDemand(String target) {
        return target.startsWith(state.paths().iceberg())
                || target.startsWith(state.paths().plans());
    }

    private List<String> folders() {
        return List.of(state.paths().root(), state.paths().incoming(), TableLog.folderOf(state.id()));
    }
}
