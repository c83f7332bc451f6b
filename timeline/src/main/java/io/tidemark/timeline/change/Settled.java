package io.tidemark.timeline.change;

import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;

/**
 * Every retained file of the pin's snapshot is now settled through an instant.
 *
 * @param behind but for these, which could not be read. The tail keeps the keys that they still need.
 */
public record Settled(long pin, long through, List<Long> behind) implements Change {
    public Settled {
        behind = Objects.requireNonNullElse(behind, List.of());
    }

    public Settled(long pin, long through) {
        this(pin, through, List.of());
    }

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
        long floor = LongStream.concat(newFiles, compactions).reduce(through, Math::min);
        for (long id : behind) {
            if (draft.before.file(id) instanceof DataFile file) {
                draft.files = draft.files.replace(file);
                floor = Math.min(floor, file.settledThrough());
            }
        }
        draft.tail = draft.tail.settled(through, fileIds, floor).leaving(behind);
    }
}
