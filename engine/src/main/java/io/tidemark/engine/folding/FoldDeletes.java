package io.tidemark.engine.folding;

import com.fasterxml.jackson.annotation.JsonTypeName;
import io.tidemark.engine.Storage;
import io.tidemark.engine.liveness.Liveness;
import io.tidemark.engine.liveness.LoggedDeletes;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.engine.task.Output;
import io.tidemark.engine.task.StorageTask;
import io.tidemark.engine.task.WritingTask;
import io.tidemark.format.schema.Column;
import io.tidemark.format.vector.DeletionVector;
import io.tidemark.format.vector.VectorPack;
import io.tidemark.store.Slice;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.VectorRef;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Confirms the logged deletes of some files up to an instant, and writes the vectors that grow by them into one object. */
@JsonTypeName("FoldDeaths")
public record FoldDeletes(List<Column> keyColumns, List<DataFile> files, LoggedDeletes log, Output output)
        implements StorageTask<FoldDeletes.Vectors>, WritingTask<FoldDeletes.Vectors> {
    record Vectors(Map<Long, VectorRef> byFile) {}

    @Override
    public Vectors run(Storage node) {
        List<DeletionVector> vectors = new Liveness(Readers.of(node), keyColumns, log).vectors(files);
        VectorPack pack = new VectorPack(output.names(node, "vectors").get());
        Map<Long, VectorRef> grown = new TreeMap<>();
        for (int i = 0; i < files.size(); i++) {
            DeletionVector vector = vectors.get(i);
            // A row that a deletion has killed may turn out to have been replaced before that.
            boolean redated = VectorRef.deletedAt(files.get(i)) > files.get(i).foldedThrough();
            if (redated || vector.size() > files.get(i).deadRows()) {
                grown.put(files.get(i).id(), log.refer(pack.add(vector), vector));
            }
        }
        if (!grown.isEmpty()) {
            pack.write(node.store());
        }
        return new Vectors(grown);
    }

    @Override
    public Stream<Slice> outputsIn(Vectors grown) {
        return grown.byFile().values().stream().map(VectorRef::slice);
    }

    @Override
    public Class<Vectors> resultType() {
        return Vectors.class;
    }
}
