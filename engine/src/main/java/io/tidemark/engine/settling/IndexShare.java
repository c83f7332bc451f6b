package io.tidemark.engine.settling;

import io.tidemark.engine.RunIds;
import io.tidemark.engine.Settings;
import io.tidemark.format.key.HashRange;
import io.tidemark.format.part.KeysRef;
import io.tidemark.format.run.HashProbe;
import io.tidemark.format.run.Layout;
import io.tidemark.format.run.Run;
import io.tidemark.format.schema.Column;
import io.tidemark.store.Slice;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.SourceKey;
import io.tidemark.timeline.state.StoredRun;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one round needs of a record-key index: the runs that have rows to which its writes may apply. */
final class IndexShare {
    /** Workers keep the files of a run that has more than one for this many of a small run's rows: 1,024 by default. */
    private static final int SMALL_RUN_ROWS_PER_FILE_SENT = 256;

    private record Wanted(
            Run run, long lastFileId, @Nullable RunFiles files) {}

    private final TableState state;
    private final List<Wanted> runs = new ArrayList<>();
    private final Map<Slice, RunFiles> largeFiles = new ConcurrentHashMap<>();

    IndexShare(TableState state, @Nullable Index index, WriteWindow window, Settings settings) {
        this.state = state;
        for (StoredRun stored :
                index == null ? List.<StoredRun>of() : index.coverage().runs().values()) {
            Run run = stored.run();
            RunFiles files = run.fileIds().length > Math.max(2, settings.smallRunRows() / SMALL_RUN_ROWS_PER_FILE_SENT)
                    ? null
                    : filesOf(run);
            long[] ids = files == null ? run.fileIds() : files.ids();
            if (Arrays.stream(ids)
                    .anyMatch(id -> id != Run.DROPPED && window.appliesAfter(id) != WriteWindow.NO_WRITE_APPLIES)) {
                runs.add(new Wanted(
                        run,
                        files == null
                                ? RunIds.lastOf(run)
                                : Arrays.stream(ids).max().orElseThrow(),
                        files));
            }
        }
    }

    /** The index through which the whole tail can be settled. */
    static @Nullable Index usable(TableState state) {
        return usable(state, _ -> true);
    }

    static @Nullable Index usable(TableState state, Predicate<Index> fit) {
        return firstUsable(forTail(state).filter(fit));
    }

    /** The first that covers every file or has it as debt, and awaits no repair. */
    static @Nullable Index firstUsable(Stream<Index> indexes) {
        return indexes.filter(index -> index.maintained() && index.backfill().finished())
                .filter(index -> index.coverage().runs().values().stream()
                        .allMatch(run -> run.damaged().isEmpty()))
                .findFirst()
                .orElse(null);
    }

    /** Whether or not they are built. A source that deletes by several keys at once has none. */
    static Stream<Index> forTail(TableState state) {
        if (state.following() == null) {
            return onKey(state);
        }
        Collection<SourceKey> keys = state.tail().ofSource().keys().values();
        return keys.size() == 1 ? on(keys.iterator().next().columns(), state) : Stream.empty();
    }

    /** The hash indexes that can find the rows which a source deletes by these columns, the best first. */
    static Stream<Index> on(List<Column> key, TableState state) {
        return state.indexes().values().stream()
                .filter(index -> index.spec().layout() == Layout.HASH
                        && state.tail().log().takesDeletesOn(key))
                .filter(index -> KeyPart.of(key, index.spec().terms())
                        .filter(part -> part.isWhole() || hasPlainKeys(state))
                        .isPresent())
                .sorted(Comparator.comparingInt(index -> -index.spec().terms().size()));
    }

    private static boolean hasPlainKeys(TableState state) {
        return state.tail().commits().values().stream()
                .flatMap(commit -> commit.parts().stream())
                .noneMatch(KeysRef::digested);
    }

    static Stream<Index> onKey(TableState state) {
        return state.indexes().values().stream()
                .filter(index ->
                        index.spec().layout() == Layout.HASH && index.spec().encodesKeyOf(state.schema()));
    }

    List<SettleRange.ProbedRun> in(HashRange range, boolean withAllFiles) {
        return runs.stream()
                // Release 0.2.0 could leave a run with no shard after a repair.
                .filter(wanted -> !wanted.run().shards().isEmpty())
                .map(wanted -> {
                    Slice name = wanted.run().shards().getFirst().slice();
                    RunFiles files = wanted.files() == null && withAllFiles
                            ? largeFiles.computeIfAbsent(name, _ -> filesOf(wanted.run()))
                            : wanted.files();
                    return new SettleRange.ProbedRun(
                            name,
                            wanted.lastFileId(),
                            wanted.files() == null,
                            files,
                            HashProbe.shardsIn(wanted.run(), range));
                })
                .filter(run -> !run.shards().isEmpty())
                .toList();
    }

    /** A removed file is read only at instants before its removal. A file that is left out once is never wanted again. */
    private RunFiles filesOf(Run run) {
        return RunFiles.of(
                run.retaining(id -> state.retains(id)
                        && state.file(id) instanceof DataFile file
                        && state.tail().log().settledThrough(file) < file.removedAt() - 1),
                state);
    }
}
