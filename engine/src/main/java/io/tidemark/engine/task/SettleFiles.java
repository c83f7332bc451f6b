package io.tidemark.engine.task;

import io.tidemark.engine.NodeContext;
import io.tidemark.engine.upkeep.Settler;
import io.tidemark.format.schema.Schema;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.TailCommit;
import io.tidemark.timeline.state.VectorRef;
import java.util.List;
import java.util.Map;

/** Turns commits' keys into the deletion vectors of some files. See {@link Settler#settle}. */
public record SettleFiles(
        Schema schema,
        List<TailCommit> commits,
        List<DataFile> files,
        Map<Long, int[]> suspects,
        long through,
        Output output)
        implements Task<SettleFiles.Vectors> {
    public record Vectors(Map<Long, VectorRef> byFile) {}

    @Override
    public Vectors run(NodeContext node) {
        return new Vectors(
                new Settler(node).settle(schema, commits, files, suspects, through, output.names(node, "vectors")));
    }

    @Override
    public Class<Vectors> resultType() {
        return Vectors.class;
    }
}
