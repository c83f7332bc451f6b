package io.tidemark.engine.repair;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.engine.Storage;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.engine.task.StorageTask;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.identity.Examination;
import io.tidemark.format.schema.Column;
import io.tidemark.format.vector.DeletionVector;
import io.tidemark.timeline.state.DataFile;
import java.util.List;
import java.util.Objects;

/**
 * Reads files whole, to tell whether they are the ones that were committed.
 *
 * @param decoded if not empty, a file counts as the same only if these columns of its live rows can be read too
 */
public record ExamineFiles(List<DataFile> files, List<Column> decoded) implements StorageTask<ExamineFiles.Findings> {
    private static final int PARALLEL_FILES = 4;

    public record Findings(List<Examination> byFile) {}

    @Override
    public Findings run(Storage node) {
        return new Findings(node.scheduler().map(files, PARALLEL_FILES, file -> examine(node, file)));
    }

    @Override
    public Class<Findings> resultType() {
        return Findings.class;
    }

    private Examination examine(Storage node, DataFile file) {
        Examination examined = Examination.of(node.store(), file.source());
        try {
            if (!decoded.isEmpty() && examined.likeness() == Examination.Likeness.SAME) {
                DeletionVector vector =
                        Readers.of(node).vectorsOf(List.of(file)).getFirst();
                Readers.of(node)
                        .afresh()
                        .parquet()
                        .open(examined.found())
                        .rowsSkipping(decoded, position -> vector.kills(position, Long.MAX_VALUE))
                        .forEachRemaining(_ -> node.scheduler().giveWay());
            } else if (getsAnUnprovenDigest(file, examined)) {
                // A digest of rotten bytes would refuse the sound file for good.
                Readers.of(node).afresh().parquet().requireSoundPages(examined.found());
            }
        } catch (DamagedObjectException damage) {
            // The loss of its vector says nothing against the file.
            if (!damage.location().equals(file.source().location())) {
                throw damage;
            }
            return new Examination(Examination.Likeness.OTHER, file.source(), damage.problem());
        }
        return examined;
    }

    /** Outside our store, a file counts as the same under a new ETag only if its old one's MD5 proves that. */
    private static boolean getsAnUnprovenDigest(DataFile file, Examination examined) {
        ParquetSource source = file.source();
        return Digests.lacksDigest(file)
                && switch (examined.likeness()) {
                    case SAME ->
                        !source.outsideStore()
                                || Objects.equals(
                                        source.etag(), examined.found().etag());
                    case UNPROVEN -> true;
                    case OTHER -> false;
                };
    }
}
