package io.tidemark.engine.settling;

import io.tidemark.engine.NodeContext;
import io.tidemark.engine.task.Output;
import io.tidemark.engine.task.Task;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.tail.KeyGroup;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.VectorRef;
import java.util.List;
import java.util.Map;

/** Turns commits' keys into the deletion vectors of some files. See {@link Settler#settle}. */
public record SettleFiles(
        Schema schema, List<KeyGroup> keys, List<DataFile> files, Map<Long, int[]> suspects, Output output)
        implements Task<SettleFiles.Vectors> {
    public record Vectors(Map<Long, VectorRef> byFile) {}

    @Override
    public Vectors run(NodeContext node) {
        return new Vectors(new Settler(node).settle(schema, keys, files, suspects, output.names(node, "vectors")));
    }

    @Override
    public Class<Vectors> resultType() {
        return Vectors.class;
    }
}
