package io.tidemark.engine.verify;

import io.tidemark.engine.liveness.Liveness;
import io.tidemark.engine.liveness.LoggedDeaths;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.schema.Column;
import io.tidemark.format.vector.DeletionVector;
import io.tidemark.timeline.state.DataFile;
import java.util.ArrayList;
import java.util.List;

/**
 * Fingerprints the entries that some files should have, and finds their dead rows.
 *
 * @param log the files are settled through its instant, which is the one that is verified
 */
record FileSurvey(IndexSpec index, List<Column> keyColumns, List<DataFile> files, LoggedDeaths log)
        implements Survey<FileSurvey.Found> {
    /** @param dead the positions in each file */
    record Found(Fingerprints fingerprints, List<int[]> dead) {}

    @Override
    public Found take(Readers readers) {
        return take(readers, new Liveness(readers, keyColumns, log));
    }

    Found take(Readers readers, Liveness liveness) {
        Fingerprints found = Fingerprints.ofFiles(files.size());
        List<int[]> dead = new ArrayList<>();
        List<DeletionVector> vectors = liveness.vectors(files);
        for (int i = 0; i < files.size(); i++) {
            int file = i;
            readers.scheduler().betweenSteps();
            dead.add(vectors.get(i).deadAt(log.through()).toArray());
            readers.forEachEntry(
                    files.get(i),
                    index,
                    (position, bytes, start, end) -> found.add(file, KeyHash.of(bytes, start, end), position));
        }
        return new Found(found, dead);
    }

    @Override
    public Class<Found> resultType() {
        return Found.class;
    }
}
