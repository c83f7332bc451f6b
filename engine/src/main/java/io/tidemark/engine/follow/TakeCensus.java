package io.tidemark.engine.follow;

import io.tidemark.engine.Storage;
import io.tidemark.engine.source.Census;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourceReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.buffer.ImmutableRoaringBitmap;

/** Lists one share of a snapshot, from the source alone. It uses no cache and no earlier snapshot. */
public record TakeCensus(String layout, String listing, int share, int shares) implements SourceTask<TakeCensus.Found> {
    /** So the deletes that apply to one data file are mostly neighbours, and their numbers take a few bytes. */
    private static final Comparator<SourceFile> BY_SCOPE = Comparator.<SourceFile, Boolean>comparing(
                    file -> file.referenced() == null && file.deletesByPosition())
            .thenComparing(file -> file.provenance().partition())
            .thenComparingLong(file -> file.provenance().sequence());

    /** @param deletes a bitmap of the numbers of its position deletes */
    @SuppressWarnings("ArrayRecordComponent")
    public record Entry(SourceFile file, byte[] deletes) {
        static Entry of(SourceFile file, RoaringBitmap numbers) {
            numbers.runOptimize();
            ByteBuffer bytes = ByteBuffer.allocate(numbers.serializedSizeInBytes());
            numbers.serialize(bytes);
            return new Entry(file, bytes.array());
        }

        RoaringBitmap numbers() {
            return new RoaringBitmap(new ImmutableRoaringBitmap(ByteBuffer.wrap(deletes)));
        }
    }

    /** @param deletes by number, those of the entries, and in the first share all of the snapshot's */
    public record Found(List<Entry> entries, Map<Integer, SourceFile> deletes) {}

    @Override
    public Found run(Storage node, SourceReader source) {
        Census census = source.census(listing, share, shares);
        Map<Integer, SourceFile> deletes = new TreeMap<>();
        Map<SourceFile, Integer> numbers = new HashMap<>();
        census.deletes().stream().sorted(BY_SCOPE).forEach(file -> {
            numbers.put(file, deletes.size());
            deletes.put(deletes.size(), file);
        });
        RoaringBitmap used = new RoaringBitmap();
        List<Entry> entries = new ArrayList<>();
        for (SourceFile file : census.data()) {
            RoaringBitmap own = new RoaringBitmap();
            census.deletesOf().apply(file).forEach(some -> own.add(Objects.requireNonNull(numbers.get(some))));
            used.or(own);
            entries.add(Entry.of(file, own));
        }
        deletes.keySet().removeIf(number -> share > 0 && !used.contains(number));
        return new Found(entries, deletes);
    }

    @Override
    public Class<Found> resultType() {
        return Found.class;
    }
}
