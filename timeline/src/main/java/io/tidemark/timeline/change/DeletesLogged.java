package io.tidemark.timeline.change;

import io.tidemark.core.Since;
import io.tidemark.format.schema.Column;
import io.tidemark.format.vector.DeleteLogShard;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.DeleteLog;
import io.tidemark.timeline.state.DeleteLogRun;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * A round of settling: every file of the pin's snapshot is now settled through an instant.
 *
 * @param behind but for these, which could not be read. The tail keeps the keys that they still need.
 * @param sourceKey in a followed table, the columns that decide those of the deletes which are in doubt
 * @param byPart see {@link DeleteLogRun}
 */
public record DeletesLogged(
        long pin,
        long through,
        List<Long> behind,
        List<DeleteLogShard> shards,
        @Since(6) @Nullable List<Column> sourceKey,
        @Since(6) boolean byPart)
        implements Change {
    public DeletesLogged(long pin, long through, List<Long> behind, List<DeleteLogShard> shards) {
        this(pin, through, behind, shards, null, false);
    }

    @Override
    public Verdict decide(TableState state) {
        Checks.require(
                Checks.pin(state, pin).settledThrough() == state.tail().log().through(),
                "The delete log has moved on since the round began");
        Checks.require(
                state.tail().log().through() <= through && through <= pin,
                "Instant " + through + " is outside the round's reach");
        Checks.require(
                sourceKey == null || state.tail().log().takesDeletesOn(sourceKey),
                "The delete log has doubts on other columns");
        return Verdict.RECORD;
    }

    @Override
    public void apply(Draft draft) {
        DeleteLog log = draft.tail.log();
        long fileIds = Checks.pin(draft.before, pin).fileIds();
        TreePMap<Long, Long> left = TreePMap.empty();
        for (long id : behind) {
            if (draft.before.file(id) instanceof DataFile file) {
                left = left.plus(id, log.settledThrough(file));
            }
        }
        // Compaction's outputs, whether committed since the snapshot or just about to be, are settled less far.
        Stream<Long> newFiles = draft.files.between(fileIds, Long.MAX_VALUE).map(DataFile::foldedThrough);
        Stream<Long> compactions = draft.pins.values().stream()
                .filter(held -> held.kind() == Pin.Kind.COMPACT)
                .map(Pin::settledThrough);
        long floor = Stream.concat(newFiles, compactions).reduce(through, Math::min);
        DeleteLogRun run = new DeleteLogRun(
                through, draft.timeMillis, false, shards, draft.following != null && sourceKey == null, byPart);
        draft.tail = draft.tail.with(new DeleteLog(
                through,
                fileIds,
                floor,
                left,
                shards.isEmpty() ? log.runs() : log.runs().plus(draft.instant, run),
                sourceKey == null ? log.sourceKey() : sourceKey));
        if (draft.following != null) {
            draft.tail = draft.tail.settledIfEmpty(draft.instant, draft.files.nextId());
        }
    }
}
