package io.tidemark.engine.repair;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.engine.task.Task;
import io.tidemark.format.parquet.identity.Examination;
import io.tidemark.format.schema.Column;
import io.tidemark.format.vector.DeletionVector;
import io.tidemark.timeline.state.DataFile;
import java.util.List;

/**
 * Reads files whole, to tell whether they are the ones that were committed.
 *
 * @param decoded if not empty, a file counts as the same only if these columns of its live rows can be read too
 */
public record ExamineFiles(List<DataFile> files, List<Column> decoded) implements Task<ExamineFiles.Findings> {
    private static final int PARALLEL_FILES = 4;

    public record Findings(List<Examination> byFile) {}

    @Override
    public Findings run(NodeContext node) {
        return new Findings(node.scheduler().map(files, PARALLEL_FILES, file -> examine(node, file)));
    }

    @Override
    public Class<Findings> resultType() {
        return Findings.class;
    }

    private Examination examine(NodeContext node, DataFile file) {
        Examination examined = Examination.of(node.store(), file.source());
        if (!decoded.isEmpty() && examined.likeness() == Examination.Likeness.SAME) {
            try {
                DeletionVector vector =
                        Readers.of(node).vectorsOf(List.of(file)).getFirst();
                Readers.of(node)
                        .afresh()
                        .parquet()
                        .open(examined.found())
                        .rowsSkipping(decoded, position -> vector.kills(position, Long.MAX_VALUE))
                        .forEachRemaining(_ -> node.scheduler().giveWay());
            } catch (DamagedObjectException damage) {
                // The loss of its vector says nothing against the file.
                if (!damage.location().equals(file.source().location())) {
                    throw damage;
                }
                return new Examination(Examination.Likeness.OTHER, file.source(), damage.problem());
            }
        }
        return examined;
    }
}
