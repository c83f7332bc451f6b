package io.tidemark.engine.follow;

import io.tidemark.engine.NodeContext;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.identity.FileIdentity;
import io.tidemark.store.ObjectInfo;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Finds the files that a snapshot lists just as the table has them, and whose values may still have changed. */
record StaleFiles(NodeContext node, TableState state) {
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

    boolean isBoundByNames(LiveFiles.Entry entry) {
        return sourceOf(entry).binding().names() != null;
    }

    boolean isBoundOtherwise(LiveFiles.Entry entry, ParquetSource now) {
        Binding before = sourceOf(entry).binding();
        return !Objects.equals(before.names(), now.binding().names())
                || !before.constants().equals(now.binding().constants());
    }

    private ParquetSource sourceOf(LiveFiles.Entry entry) {
        return Objects.requireNonNull(state.file(entry.id())).source();
    }
}
