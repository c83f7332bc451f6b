package io.tidemark.timeline.log;

import io.tidemark.core.Scheduler;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.change.Fenced;
import io.tidemark.timeline.log.terms.Chain;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/** Searches a log backwards, for what two states cannot show: a change that a later one has taken back. */
final class RecentRecords {
    private static final int PARALLEL_READS = 32;

    private RecentRecords() {}

    /** Looks between the instant and this head. True too if that part of the log is trimmed. */
    static boolean mayHave(TableLog log, Scheduler scheduler, Head end, long after, Predicate<Change> wanted) {
        // Each record takes at least one instant.
        long unread = end.state().instant() - after;
        long slot = end.slot();
        String token = end.token();
        if (unread <= 0) {
            return false;
        }
        Chain chain = log.terms().chainFrom(slot - unread + 1);
        while (unread > 0 && slot > 0) {
            List<Long> slots = LongStream.iterate(slot, earlier -> earlier > 0, earlier -> earlier - 1)
                    .limit(Math.min(unread, PARALLEL_READS))
                    .boxed()
                    .toList();
            for (Optional<byte[]> bytes : scheduler.map(slots, PARALLEL_READS, one -> log.read(chain, one))) {
                Batch batch = bytes.isEmpty() ? null : TableLog.decode(bytes.get(), log.describe(slot));
                // A deposed sequencer may have filled a trimmed slot.
                if (batch == null || !batch.token().equals(token)) {
                    return true;
                }
                for (Change change : batch.changes().reversed()) {
                    if (wanted.test(change)) {
                        return true;
                    }
                    unread = change instanceof Fenced fence && fence.skipTo() > 0
                            ? fence.skipFrom() - after
                            : unread - 1;
                    if (unread <= 0) {
                        return false;
                    }
                }
                token = batch.previousToken();
                slot--;
            }
        }
        return false;
    }
}
