package io.tidemark.engine.liveness;

import io.tidemark.engine.Fanout;
import io.tidemark.format.tail.PartKeys;
import io.tidemark.format.tail.RollingTail;
import io.tidemark.format.tail.TailIndex;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.TableState;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A table at one instant, as one state describes it. A later state describes the same rows with other objects. */
public record TableView(Readers readers, Fanout fanout, TableState state, long instant, Liveness liveness) {
    /** Null if the state is too old for the tail. */
    public static @Nullable TableView of(
            Readers readers, Fanout fanout, RollingTail rolling, TableState state, long instant) {
        state.checkReadable(instant);
        Long lastCommit = state.tail().commits().floorKey(instant);
        long lastWrite = lastCommit == null ? 0 : lastCommit;
        TailIndex tail = rolling.covering(settledInstant(state), lastWrite, state.tail()::keysBetween);
        if (tail == null) {
            return null;
        }
        return new TableView(
                readers,
                fanout,
                state,
                instant,
                new Liveness(readers, state.schema().keyColumns(), tail, lastWrite));
    }

    /** The state's tail has every commit after this instant, and none before. */
    public static long settledInstant(TableState state) {
        return state.tail().commits().isEmpty()
                ? state.instant()
                : state.tail().commits().firstKey() - 1;
    }

    /** Null unless the file is in the table at this instant. */
    @Nullable
    public DataFile file(long id) {
        DataFile file = state.file(id);
        return file != null && file.visibleAt(instant) ? file : null;
    }

    /** Whether the file is in the table, and known to come from a commit that superseded its keys' earlier rows. */
    public boolean hasUpserts(long id) {
        return file(id) instanceof DataFile file
                && state.history().get(file.addedAt()) instanceof Event event
                && event.kind() == Event.Kind.COMMIT;
    }

    /** The files in the table at this instant, in id order. */
    public Stream<DataFile> filesFrom(long fileId) {
        return state.retainedFiles(fileId, Long.MAX_VALUE).filter(file -> file.visibleAt(instant));
    }

    /** The file that a part of a commit added, even if it has been removed since. Null for deletes, or once expired. */
    @Nullable
    public DataFile fileOf(PartKeys part) {
        // Ids ascend with the instant and the part.
        NavigableMap<Long, DataFile> files = state.files().byId();
        long low = 0;
        long high = state.files().nextId() - 1;
        while (low <= high) {
            long middle = (low + high) >>> 1;
            Map.Entry<Long, DataFile> next = files.ceilingEntry(middle);
            int order = next == null ? 1 : compare(next.getValue(), part);
            if (order > 0) {
                high = middle - 1;
            } else if (order < 0) {
                low = Objects.requireNonNull(next).getKey() + 1;
            } else {
                return state.file(Objects.requireNonNull(next).getKey());
            }
        }
        return null;
    }

    private static int compare(DataFile file, PartKeys part) {
        return file.addedAt() != part.instant()
                ? Long.compare(file.addedAt(), part.instant())
                : Integer.compare(file.part(), part.part());
    }
}
