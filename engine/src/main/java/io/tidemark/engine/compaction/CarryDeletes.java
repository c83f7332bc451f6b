package io.tidemark.engine.compaction;

import com.fasterxml.jackson.annotation.JsonTypeName;
import io.tidemark.core.Since;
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
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the vector of a compaction's output: the deletes that its inputs have had, beyond those that it left out. So the output
 * is settled as far as any other file, however long it took to write.
 *
 * @param read the inputs as they were read
 * @param now the same as they are now
 * @param shares {@link Rewritten#rows}
 */
@JsonTypeName("CarryDeaths")
public record CarryDeletes(
        List<Column> keyColumns,
        List<DataFile> read,
        List<DataFile> now,
        LoggedDeletes log,
        Output output,
        @Since(6) @Nullable List<Slice> shares)
        implements StorageTask<CarryDeletes.Done>, WritingTask<CarryDeletes.Done> {
    /** @param ofShares in place of the one vector, by place, those of the shares that have any deletes */
    record Done(
            @Nullable VectorRef vector, @Since(6) @Nullable Map<Integer, VectorRef> ofShares) {
        Map<Integer, VectorRef> byOutput() {
            return vector != null ? Map.of(0, vector) : Objects.requireNonNullElse(ofShares, Map.of());
        }
    }

    @Override
    public Done run(Storage node) {
        Readers readers = Readers.of(node);
        List<DeletionVector> leftOut = readers.vectorsOf(read);
        List<DeletionVector> dead = new Liveness(readers, keyColumns, log).vectors(now);
        DeletionVector.Builder carried = new DeletionVector.Builder();
        int start = 0;
        for (int i = 0; i < read.size(); i++) {
            carried.addMoved(dead.get(i), leftOut.get(i), start);
            start += read.get(i).rows() - leftOut.get(i).size();
        }
        DeletionVector vector = carried.build();
        if (vector.size() == 0) {
            return new Done(null, null);
        }
        VectorPack pack = new VectorPack(output.names(node, "vectors").get());
        Done done = shares == null
                ? new Done(log.refer(pack.add(vector), vector), null)
                : new Done(null, dealOut(vector, readers.vectors().readAll(shares, node.scheduler()), pack));
        pack.write(node.store());
        return done;
    }

    private Map<Integer, VectorRef> dealOut(DeletionVector ofAll, List<DeletionVector> rowsOfShares, VectorPack pack) {
        Map<Integer, VectorRef> vectors = new TreeMap<>();
        for (int i = 0; i < rowsOfShares.size(); i++) {
            DeletionVector.Builder picked = new DeletionVector.Builder();
            picked.addPicked(ofAll, rowsOfShares.get(i));
            DeletionVector vector = picked.build();
            if (vector.size() > 0) {
                vectors.put(i, log.refer(pack.add(vector), vector));
            }
        }
        return vectors;
    }

    @Override
    public Stream<Slice> outputsIn(Done done) {
        return done.byOutput().values().stream().map(VectorRef::slice);
    }

    @Override
    public Class<Done> resultType() {
        return Done.class;
    }
}
