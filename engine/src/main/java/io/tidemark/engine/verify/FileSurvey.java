package io.tidemark.engine.verify;

import io.tidemark.engine.Storage;
import io.tidemark.engine.liveness.ErasedRows;
import io.tidemark.engine.liveness.FileCheck;
import io.tidemark.engine.liveness.Liveness;
import io.tidemark.engine.liveness.LoggedDeletes;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.schema.Column;
import io.tidemark.timeline.state.DataFile;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Fingerprints the entries that some files should have, and counts their live rows.
 *
 * @param log the files are settled through its instant, which is the one that is verified
 * @param erased by file id
 */
record FileSurvey(
        IndexSpec index,
        List<Column> keyColumns,
        List<DataFile> files,
        LoggedDeletes log,
        @Nullable Map<Long, ErasedRows> erased)
        implements Survey<FileSurvey.Found> {
    /** Reading a file's keys mostly waits for the store. */
    private static final int PARALLEL_FILES = 4;

    record Found(Fingerprints fingerprints, long liveRows) {}

    @Override
    public Found take(Storage node) {
        Readers readers = Readers.of(node);
        return take(readers, new Liveness(readers, keyColumns, log).afresh(), PARALLEL_FILES);
    }

    Found take(Readers readers, Liveness liveness, int parallelism) {
        Fingerprints found = Fingerprints.of(files.size());
        List<Integer> places = IntStream.range(0, files.size()).boxed().toList();
        AtomicBoolean unread = new AtomicBoolean(true);
        long deadRows = liveness
                .vectors(files, checks -> {
                    if (unread.getAndSet(false)) {
                        readers.scheduler().map(places, parallelism, place -> {
                            readers.scheduler().betweenSteps();
                            found.addAll(read(readers, checks.get(place)), place);
                            return place;
                        });
                    }
                })
                .stream()
                .mapToLong(vector -> vector.deadAt(log.through()).getLongCardinality())
                .sum();
        return new Found(found, files.stream().mapToLong(DataFile::rows).sum() - deadRows);
    }

    /** Where the entries are the record keys, they also decide the deletes in doubt, which spares a second read of the file. */
    private Fingerprints read(Readers readers, FileCheck check) {
        BitSet doubted = new BitSet();
        if (!index.covering() && index.terms().equals(IndexTerms.of(keyColumns))) {
            Arrays.stream(check.inDoubt()).forEach(doubted::set);
        }
        RoaringBitmap gone = erased != null && erased.get(check.file().id()) instanceof ErasedRows rows
                ? rows.positions(readers)
                : new RoaringBitmap();
        Fingerprints ofFile = Fingerprints.of(1);
        readers.afresh().forEachEntry(check.file(), index, (position, bytes, start, end) -> {
            if (!gone.contains(position)) {
                ofFile.add(0, 1, Fingerprints.of(KeyHash.of(bytes, start, end), position));
            }
            if (doubted.get(position)) {
                check.decide(position, KeyDigest.of(bytes, start, end));
            }
        });
        return ofFile;
    }

    @Override
    public Class<Found> resultType() {
        return Found.class;
    }
}
