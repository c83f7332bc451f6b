package io.tidemark.engine.live;

import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.run.RunReader;
import io.tidemark.format.schema.Column;
import io.tidemark.format.tail.KeySetReader;
import io.tidemark.format.tail.PartKeys;
import io.tidemark.format.tail.TailLoader;
import io.tidemark.format.vector.DeletionVector;
import io.tidemark.format.vector.VectorReader;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.TailCommit;
import io.tidemark.timeline.state.VectorRef;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** The readers of each stored format, over one node's store and cache. */
public record Readers(
        Scheduler scheduler,
        ReadCache cache,
        ParquetFiles parquet,
        RunReader runs,
        VectorReader vectors,
        KeySetReader keySets) {
    /** Takes a row's key, which is {@code bytes[start, end)} until it returns. */
    public interface KeyVisitor {
        void visit(int position, byte[] bytes, int start, int end);
    }

    public static Readers of(NodeContext context) {
        return new Readers(
                context.scheduler(),
                context.cache(),
                context.parquet(),
                new RunReader(context.store(), context.scheduler(), context.cache()),
                new VectorReader(context.store(), context.cache()),
                new KeySetReader(context.store(), context.cache()));
    }

    public DeletionVector vector(DataFile file) {
        VectorRef stored = file.vector();
        return stored == null ? DeletionVector.EMPTY : vectors.read(stored.slice());
    }

    public void forEachKey(DataFile file, List<Column> columns, KeyVisitor visitor) {
        int[] rowsBefore = {0};
        parquet.open(file.source()).readKeys(columns, keys -> {
            for (int i = 0; i < keys.count(); i++) {
                visitor.visit(rowsBefore[0] + i, keys.bytes(), keys.offsets()[i], keys.offsets()[i + 1]);
            }
            rowsBefore[0] += keys.count();
        });
    }

    public TailLoader tailLoader() {
        return new TailLoader(keySets, scheduler);
    }

    public static List<PartKeys> partsOf(Collection<TailCommit> commits) {
        List<PartKeys> parts = new ArrayList<>();
        for (TailCommit commit : commits) {
            for (int part = 0; part < commit.parts().size(); part++) {
                parts.add(new PartKeys(commit.instant(), part, commit.parts().get(part)));
            }
        }
        return parts;
    }
}
