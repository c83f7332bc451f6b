package io.tidemark.engine.follow;

import io.tidemark.engine.Storage;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.identity.FileIdentity;
import io.tidemark.store.ObjectInfo;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;

/** Finds the files that a snapshot lists just as the table has them, and whose values may still have changed. */
record StaleFiles(Storage node, TableState state) {
    private static final int PARALLEL_READS = 8;

    /** The first format has no sequence numbers, so only the store can tell a file from an earlier one of its path. */
    List<LiveFiles.Entry> overwritten(List<LiveFiles.Entry> kept) {
        return changed(kept.stream()
                .filter(entry -> entry.provenance().sequence() == 0)
                .toList());
    }

    /** Those that have been written again, with no digest to show that their bytes are the same. */
    List<LiveFiles.Entry> unproven(List<LiveFiles.Entry> live) {
        return changed(
                live.stream().filter(entry -> sourceOf(entry).digest() == null).toList());
    }

    private List<LiveFiles.Entry> changed(List<LiveFiles.Entry> entries) {
        Map<String, ObjectInfo> present = new FileIdentity(node.store(), node.scheduler(), node.cache())
                .find(entries.stream().map(LiveFiles.Entry::location).toList(), _ -> {});
        return entries.stream()
                .filter(entry -> present.get(entry.location()) instanceof ObjectInfo found
                        && RemovedFile.isOther(sourceOf(entry), found))
                .toList();
    }

    boolean mayBeRebound(LiveFiles.Entry entry, SourceHead head) {
        return head.mayBindOtherwise(sourceOf(entry).binding(), entry.provenance());
    }

    /** Those that give other values as they are bound now. */
    List<LiveFiles.Entry> rebound(List<LiveFiles.Entry> doubted, Function<LiveFiles.Entry, ParquetSource> now) {
        Rebinding rebinding = new Rebinding(node.parquet(), state.schema().columns());
        return node
                .scheduler()
                .map(
                        doubted,
                        PARALLEL_READS,
                        entry -> Optional.of(entry)
                                .filter(_ -> rebinding.changesValues(sourceOf(entry), now.apply(entry))))
                .stream()
                .flatMap(Optional::stream)
                .toList();
    }

    private ParquetSource sourceOf(LiveFiles.Entry entry) {
        return Objects.requireNonNull(state.file(entry.id())).source();
    }
}
