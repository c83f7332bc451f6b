package io.tidemark.timeline.log;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.log.terms.TermCut;
import java.util.List;
import java.util.stream.Stream;

/**
 * Gives up the part of a log that cannot be read, from its first lost slot or fence on. No node may run meanwhile. A whole log
 * loses nothing, and a cut that is interrupted can be made again.
 *
 * @param end the last head that stays
 */
public record LogCut(ObjectStore store, TableLog log, Head end, List<String> beyond) {
    /** Changes nothing. Throws {@code damaged} if what is lost is a checkpoint or the first slot, which no cut makes up for. */
    public static LogCut plan(ObjectStore store, String tableId, Scheduler scheduler) {
        TableLog log = new TableLog(store, tableId);
        String folder = TableLog.folderOf(tableId);
        if (!Catalog.isAnId(tableId) || store.list(folder, 1).isEmpty()) {
            throw ErrorCode.NOT_FOUND.error(
                    "Cannot find " + folder + ". Give the table's id, which follows log/ in the error.");
        }
        long checkpoint = log.latestCheckpointSlot();
        Head end = lastNumbered(checkpoint == 0 ? log.first() : log.readCheckpoint(checkpoint, scheduler), log);
        if (end.slot() == 0) {
            throw new MissingObjectException(folder + "slots/" + LogNames.digits(1));
        }
        if (end.byTerms()) {
            TermCut cut = TermCut.after(end, log);
            return new LogCut(store, log, cut.end(), cut.beyond());
        }
        Stream<String> laterSlots = listed(store, folder + "slots/").filter(slot -> LogNames.number(slot) > end.slot());
        return new LogCut(
                store,
                log,
                end,
                Stream.concat(listed(store, folder + "terms/"), laterSlots).toList());
    }

    public void apply() {
        // In the other order, an interruption could leave a shorter log that looks whole.
        store.delete(beyond);
        log.witnesses().forEach(witness -> witness.setBackTo(end.slot()));
    }

    private static Head lastNumbered(Head start, TableLog log) {
        // So that any slot's copy stands in for it.
        log.reached().set(Long.MAX_VALUE);
        Head end = start;
        try {
            while (end.slot() > 0
                    && !end.byTerms()
                    && log.numbered().read(end.slot() + 1).orElse(null) instanceof byte[] batch) {
                end = log.replay(end, batch, log.describe(end.slot() + 1));
            }
        } catch (DamagedObjectException firstToGiveUp) {
            // The log ends before it.
        }
        return end;
    }

    private static Stream<String> listed(ObjectStore store, String folder) {
        return store.list(folder, Integer.MAX_VALUE).stream().map(ObjectInfo::location);
    }
}
