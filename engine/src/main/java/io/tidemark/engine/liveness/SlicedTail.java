package io.tidemark.engine.liveness;

import io.tidemark.engine.Fanout;
import io.tidemark.engine.job.Groups;
import io.tidemark.format.tail.PartKeys;
import io.tidemark.format.tail.TailLoader;
import io.tidemark.format.vector.DeletionVector;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.TableState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/**
 * The rows that a tail of any length kills, for a table that nothing will settle. It holds one slice of the tail at a time, and
 * reads the table's keys once for each.
 */
public final class SlicedTail {
    private final TableView withoutTail;
    private final Map<Long, RoaringBitmap> deadByFile = new HashMap<>();

    /** A slice has at least one part of a commit. */
    public SlicedTail(Readers readers, Fanout fanout, TableState state, long keysPerSlice) {
        List<PartKeys> parts = state.tail().keysBetween(0, state.instant());
        LoggedDeletes log =
                new LoggedDeletes(List.copyOf(state.tail().log().runs().values()), state.instant());
        withoutTail = new TableView(
                readers,
                fanout,
                state,
                state.instant(),
                new Liveness(
                        readers,
                        state.deleteKey(),
                        state.following() == null ? null : fanout,
                        log,
                        Liveness.Unsettled.none(readers)));
        TailLoader loader = new TailLoader(readers.keySets(), readers.scheduler());
        for (List<PartKeys> slice :
                Groups.packed(parts, part -> (double) part.keys().count() / keysPerSlice)) {
            long lastWrite = slice.getLast().instant();
            Liveness.Unsettled keys = new Liveness.Unsettled(
                    Liveness.Unsettled.inMemory(readers, loader.load(slice), lastWrite),
                    lastWrite,
                    state.tail().log()::settledThrough,
                    state.following() == null ? null : SourceScopes.of(state),
                    state.tail()::ignoredIn);
            addDead(new Liveness(readers, state.deleteKey(), null, log, keys).forRows(Long.MAX_VALUE));
        }
    }

    /** It still has the rows that the tail {@link #kills}. */
    public TableView withoutTail() {
        return withoutTail;
    }

    public boolean kills(long address) {
        return deadByFile.get(Address.fileId(address)) instanceof RoaringBitmap dead
                && dead.contains(Address.position(address));
    }

    private void addDead(Liveness slice) {
        for (List<DataFile> files : Liveness.groups(
                withoutTail.filesFrom(0).filter(slice::unsettled).toList())) {
            List<DeletionVector> vectors = slice.vectors(files);
            for (int i = 0; i < files.size(); i++) {
                deadByFile
                        .computeIfAbsent(files.get(i).id(), _ -> new RoaringBitmap())
                        .or(vectors.get(i).deadAt(withoutTail.instant()));
            }
        }
    }
}
