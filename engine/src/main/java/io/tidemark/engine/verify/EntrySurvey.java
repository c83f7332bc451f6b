package io.tidemark.engine.verify;

import io.tidemark.engine.Storage;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.Shard;
import io.tidemark.store.Slice;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fingerprints the entries of a key range, by bundle of files.
 *
 * @param roster labels each file with its place among those that are compared
 * @param bundleBits a bundle holds two to the power of this many neighbouring places
 */
record EntrySurvey(
        IndexSpec index,
        @Nullable Slice roster,
        List<List<Shard>> shards,
        EntryRange range,
        int bundleBits,
        int bundles)
        implements Survey<Fingerprints> {
    @Override
    public Fingerprints take(Storage node) {
        return take(Readers.of(node), RunFileList.read(node, roster));
    }

    Fingerprints take(Readers readers, RunFileList files) {
        Fingerprints found = Fingerprints.of(bundles);
        range.scan(
                readers.afresh(),
                index,
                files.with(shards),
                true,
                (hash, place, position) -> found.add(
                        (int) (place >> bundleBits),
                        1,
                        Fingerprints.weightOf(place) * Fingerprints.of(hash, position)));
        return found;
    }

    @Override
    public Class<Fingerprints> resultType() {
        return Fingerprints.class;
    }
}
