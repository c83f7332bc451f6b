package io.tidemark.engine.settling;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.tidemark.core.CacheKey;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Since;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.task.Output;
import io.tidemark.engine.task.WritingTask;
import io.tidemark.format.key.DigestRows;
import io.tidemark.format.key.HashRange;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.run.ShardAddress;
import io.tidemark.format.vector.DeleteLogShard;
import io.tidemark.format.vector.DeleteLogWriter;
import io.tidemark.store.Slice;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows that a round's writes in one range of hashes supersede: among the writes themselves, among the sifted rows, and
 * through the record-key index. The index has only hashes, so its hits are logged in doubt, and no data file is read.
 *
 * @param kept holds the range. The same worker gets it in every round, and keeps that part of the index on its disk.
 * @param lent that worker is restarting, so this one makes no copy
 * @param mostInDoubt 0 for no limit. An index on part of a key may have far more rows for a hash than the key has.
 */
public record SettleRange(
        WriteWindow window,
        HashRange kept,
        List<Slice> writes,
        List<Slice> sifted,
        List<ProbedRun> runs,
        Output output,
        @Since(6) boolean lent,
        @Since(6) long mostInDoubt)
        implements WritingTask<SettleRange.Done> {
    private static final int PARALLEL_READS = 16;

    /**
     * @param firstShard names the run
     * @param files null if the run is large, and the worker is expected to have kept them
     */
    record ProbedRun(
            Slice firstShard,
            long lastFileId,
            boolean large,
            @Nullable RunFiles files,
            List<ShardAddress> shards) {}

    /** @param lacksFiles nothing was done, and the task is to be sent again with the files of all its runs */
    record Done(
            @JsonProperty("deaths") List<DeleteLogShard> deletes,
            boolean lacksFiles,
            @Since(6) boolean tooManyHits) {}

    private record FilesKey(Slice origin) implements CacheKey {}

    @Override
    public Done run(NodeContext node) {
        long rows = writes.stream().mapToLong(Slice::length).sum() / DigestRows.BYTES;
        return ShuffledRows.inTurn(node, rows, () -> settle(node));
    }

    private Done settle(NodeContext node) {
        List<RunFiles> files = runs.stream()
                .map(run -> filesOf(run, node.cache()))
                .filter(Objects::nonNull)
                .toList();
        if (files.size() < runs.size()) {
            return new Done(List.of(), true, false);
        }
        DigestRows all =
                DigestRows.join(node.scheduler().map(writes, PARALLEL_READS, slice -> ShuffledRows.read(slice, node)));
        DigestRows sorted = writes.size() == 1 ? all : all.sorted();
        DeleteLogWriter deletes = new DeleteLogWriter(node.store(), output.names(node, "deaths"));
        supersedeEachOther(sorted, deletes);
        for (List<Slice> some : Groups.ofSize(sifted, PARALLEL_READS)) {
            node.scheduler()
                    .map(some, PARALLEL_READS, slice -> ShuffledRows.read(slice, node))
                    .forEach(rows -> supersedeSifted(sorted, rows, deletes));
        }
        if (!runs.isEmpty()) {
            try {
                new IndexSearch(
                                node,
                                window,
                                kept,
                                lent,
                                sorted,
                                HotKeys.of(window.table(), output, node.cache()),
                                mostInDoubt == 0 ? Long.MAX_VALUE : mostInDoubt)
                        .find(runs, files, deletes);
            } catch (IndexSearch.TooManyHits _) {
                return new Done(List.of(), false, true);
            }
        }
        return new Done(deletes.finish(), false, false);
    }

    @Override
    public Stream<Slice> outputsIn(Done done) {
        return done.deletes().stream().map(DeleteLogShard::slice);
    }

    @Override
    public Class<Done> resultType() {
        return Done.class;
    }

    private static @Nullable RunFiles filesOf(ProbedRun run, ReadCache cache) {
        return run.files() == null ? cache.ifPresent(new FilesKey(run.firstShard())) : keep(run, run.files(), cache);
    }

    private static RunFiles keep(ProbedRun run, RunFiles files, ReadCache cache) {
        if (run.large()) {
            cache.put(new FilesKey(run.firstShard()), files, files.memoryBytes());
        }
        return files;
    }

    private void supersedeEachOther(DigestRows sorted, DeleteLogWriter deletes) {
        for (int from = 0, to; from < sorted.size(); from = to) {
            to = sorted.endOfDigest(from);
            for (int write = from; write + 1 < to; write++) {
                window.supersede(sorted.value(write), sorted.value(write + 1), deletes);
            }
        }
    }

    private void supersedeSifted(DigestRows sorted, DigestRows rows, DeleteLogWriter deletes) {
        for (int row = 0; row < rows.size(); row++) {
            long hash = rows.key(row);
            for (int from = sorted.firstFrom(hash), to; from < sorted.size() && sorted.key(from) == hash; from = to) {
                to = sorted.endOfDigest(from);
                long instant =
                        window.deleteOf(rows.value(row), window.originOfSifted(rows.value(row)), sorted, from, to);
                if (instant > 0 && sorted.digest(from).equals(rows.digest(row))) {
                    deletes.add(rows.value(row), instant, KeyDigest.NONE);
                }
            }
        }
    }
}
