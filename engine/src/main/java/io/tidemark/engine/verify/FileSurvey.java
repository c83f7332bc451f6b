package io.tidemark.engine.verify;

import io.tidemark.engine.NodeContext;
import io.tidemark.engine.liveness.Liveness;
import io.tidemark.engine.liveness.LoggedDeletes;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.schema.Column;
import io.tidemark.timeline.state.DataFile;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Fingerprints the entries that some files should have, and counts their live rows.
 *
 * @param log the files are settled through its instant, which is the one that is verified
 */
record FileSurvey(IndexSpec index, List<Column> keyColumns, List<DataFile> files, LoggedDeletes log)
        implements Survey<FileSurvey.Found> {
    /** Reading a file's keys mostly waits for the store. */
    private static final int PARALLEL_FILES = 4;

    record Found(Fingerprints fingerprints, long liveRows) {}

    @Override
    public Found take(NodeContext node) {
        Readers readers = Readers.of(node);
        return take(readers, new Liveness(readers, keyColumns, log), PARALLEL_FILES);
    }

    Found take(Readers readers, Liveness liveness, int parallelism) {
        long deadRows = liveness.vectors(files).stream()
                .mapToLong(vector -> vector.deadAt(log.through()).getLongCardinality())
                .sum();
        Fingerprints found = Fingerprints.of(files.size());
        readers.scheduler().map(IntStream.range(0, files.size()).boxed().toList(), parallelism, place -> {
            readers.scheduler().betweenSteps();
            Fingerprints ofFile = Fingerprints.of(1);
            readers.forEachEntry(
                    files.get(place),
                    index,
                    (position, bytes, start, end) ->
                            ofFile.add(0, 1, Fingerprints.of(KeyHash.of(bytes, start, end), position)));
            found.addAll(ofFile, place);
            return place;
        });
        return new Found(found, files.stream().mapToLong(DataFile::rows).sum() - deadRows);
    }

    @Override
    public Class<Found> resultType() {
        return Found.class;
    }
}
