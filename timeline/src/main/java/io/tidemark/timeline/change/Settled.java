package io.tidemark.timeline.change;

import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.TableState;
import java.util.stream.LongStream;

/** Every retained file of the pin's snapshot is now settled through an instant. */
public record Settled(long pin, long through) implements Change {
    @Override
    public Verdict decide(TableState state) {
        Checks.pin(state, pin);
        Checks.require(
                state.tail().settledThrough() <= through && through <= pin,
                "Instant " + through + " is outside the round's reach");
        return Verdict.RECORD;
    }

    @Override
    public void apply(Draft draft) {
        long fileIds = Checks.pin(draft.before, pin).fileIds();
        // Compaction's outputs, whether committed since the snapshot or still to come, are settled less far.
        LongStream newFiles =
                draft.files.byId().tailMap(fileIds, true).values().stream().mapToLong(DataFile::settledThrough);
        LongStream compactions = draft.pins.values().stream()
                .filter(held -> held.kind() == Pin.Kind.COMPACT)
                .mapToLong(Pin::settledThrough);
        draft.tail = draft.tail.settled(
                through, fileIds, LongStream.concat(newFiles, compactions).reduce(through, Math::min));
    }
}
