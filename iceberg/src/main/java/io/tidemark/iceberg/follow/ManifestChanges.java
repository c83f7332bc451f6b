package io.tidemark.iceberg.follow;

import io.tidemark.core.CacheKey;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.source.Difference;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourcePart;
import io.tidemark.format.key.KeyHash;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.timeline.state.SourceSnapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.InternalData;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;

/**
 * Finds what changed between two snapshots from the entries of the manifests that only one of them has. That holds for any
 * two, whatever a writer has counted or marked. A merge carries many entries over, so they are compared by their hashes.
 */
record ManifestChanges(Manifests manifests, Scheduler scheduler, ReadCache cache) {
    static final int PARALLEL_READS = 8;
    private static final int PARALLEL_SMALL_READS = 64;
    private static final int SMALL_BYTES = 64 << 10;
    /** Beyond this, several workers do better. */
    static final int MOST_ENTRIES_TO_READ = 2_000_000;
    /** Writers list new files first. */
    private static final int ENTRIES_KEPT = 256;

    private static final int STATUS_ADDED = 1;
    static final org.apache.iceberg.Schema STATUS = new org.apache.iceberg.Schema(
            NestedField.required(0, "status", Types.IntegerType.get()),
            NestedField.optional(1, "snapshot_id", Types.LongType.get()));

    private record ContentsKey(Manifests.Key origin, long layout) implements CacheKey {}

    /**
     * @param hashes of all its live entries, in their order
     * @param first the first few of those
     */
    @SuppressWarnings("ArrayRecordComponent")
    private record Contents(SourcePart manifest, long[] hashes, List<SourceFile> first, long lastSequence) {}

    Optional<Difference> between(SourceSnapshot from, SourceSnapshot to, int most) {
        List<List<SourcePart>> lists =
                scheduler.map(List.of(from.listing(), to.listing()), 2, listing -> manifests.cached(listing, cache));
        List<SourcePart> after = lists.getLast();
        new ErasedPartitions(manifests, scheduler, cache).refuse(after);
        List<SourcePart> come = Difference.minus(after, lists.getFirst(), Manifests.Key::of);
        List<SourcePart> gone = Difference.minus(lists.getFirst(), after, Manifests.Key::of);
        List<SourcePart> changed = Stream.concat(come.stream(), gone.stream()).toList();
        if (changed.stream().mapToLong(SourcePart::files).sum() > MOST_ENTRIES_TO_READ) {
            return Optional.empty();
        }
        boolean mayAddRows = !come.stream().allMatch(SourcePart::deletes);
        CompletableFuture<?> loading = scheduler.start(() -> loadSmallOnes(
                Stream.concat(changed.stream(), after.stream().filter(manifest -> mayAddRows && manifest.deletes()))));
        // A fresh read waits for both kinds, so the large ones come first and beside the others.
        Map<Boolean, List<SourcePart>> isLarge =
                changed.stream().collect(Collectors.partitioningBy(manifest -> manifest.size() > SMALL_BYTES));
        Iterator<Contents> large =
                contentsOf(isLarge.getOrDefault(true, List.of())).iterator();
        scheduler.await(loading);
        Iterator<Contents> small =
                contentsOf(isLarge.getOrDefault(false, List.of())).iterator();
        List<Contents> read = changed.stream()
                .map(manifest -> (manifest.size() > SMALL_BYTES ? large : small).next())
                .toList();
        List<Contents> now = read.subList(0, come.size());
        List<Contents> before = read.subList(come.size(), read.size());
        long[] hashesNow = sortedHashes(now);
        long[] hashesBefore = sortedHashes(before);
        long[] onlyNow = surplus(hashesNow, hashesBefore);
        long[] onlyBefore = surplus(hashesBefore, hashesNow);
        if (onlyNow.length + onlyBefore.length > most || mayHaveReusedAPath(come, gone, to, onlyNow.length)) {
            return Optional.empty();
        }
        CompletableFuture<List<SourceFile>> removed = scheduler.fork(() -> entries(before, onlyBefore));
        List<SourceFile> added = entries(now, onlyNow);
        List<SourceFile> standing = standing(after, added);
        return Optional.of(new Difference(added, scheduler.await(removed), standing));
    }

    /** A rewrite keeps the sequence number at which it began, so the deletes since then apply to its output. */
    private List<SourceFile> standing(List<SourcePart> snapshot, List<SourceFile> added) {
        OptionalLong oldest = added.stream()
                .filter(SourceFile::holdsRows)
                .mapToLong(file -> file.provenance().sequence())
                .min();
        if (oldest.isEmpty()) {
            return List.of();
        }
        List<Contents> recent = contentsOf(
                        snapshot.stream().filter(SourcePart::deletes).toList())
                .stream()
                .filter(contents -> contents.lastSequence >= oldest.getAsLong())
                .toList();
        List<SourceFile> since =
                scheduler.map(recent, PARALLEL_READS, contents -> deletesSince(contents, oldest.getAsLong())).stream()
                        .flatMap(List::stream)
                        .toList();
        return Difference.minus(since, added, SourceFile::key);
    }

    private List<SourceFile> deletesSince(Contents contents, long sequence) {
        if (contents.first.size() == contents.hashes.length) {
            return contents.first.stream()
                    .filter(file -> file.provenance().sequence() >= sequence)
                    .toList();
        }
        List<SourceFile> found = new ArrayList<>();
        manifests.read(
                contents.manifest,
                entry -> Manifests.sequenceOf(entry) < sequence || found.add(manifests.describe(entry)));
        return found;
    }

    /** The first format has no sequence numbers, so a new file may look just like the one whose path it took. */
    private boolean mayHaveReusedAPath(List<SourcePart> come, List<SourcePart> gone, SourceSnapshot to, int different) {
        return !gone.isEmpty()
                && come.stream()
                                .filter(manifest -> manifest.sequence() == 0 && manifest.snapshotId() == to.id())
                                .mapToLong(this::entriesMarkedAsAdded)
                                .sum()
                        > different;
    }

    private long entriesMarkedAsAdded(SourcePart manifest) {
        return Json.read("manifest " + manifest.path(), () -> {
            try (CloseableIterable<StructLike> entries = InternalData.read(
                            FileFormat.AVRO, manifests.io().newInputFile(manifest.path()))
                    .project(STATUS)
                    .build()) {
                return StreamSupport.stream(entries.spliterator(), false)
                        .filter(entry -> entry.get(0, Integer.class) == STATUS_ADDED)
                        .count();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    /** An upsert job leaves up to a hundred of each kind, and this worker may have seen none of them. */
    private void loadSmallOnes(Stream<SourcePart> wanted) {
        scheduler.map(
                wanted.distinct()
                        .filter(manifest -> manifest.size() <= SMALL_BYTES && !cache.hasOrLoads(keyOf(manifest)))
                        .toList(),
                PARALLEL_SMALL_READS,
                this::contentsOf);
    }

    private List<Contents> contentsOf(List<SourcePart> some) {
        long missing = some.stream()
                .filter(manifest -> !cache.hasOrLoads(keyOf(manifest)))
                .count();
        return scheduler.map(some, Math.clamp(missing, 1, PARALLEL_READS), this::contentsOf);
    }

    /** A commit often replaces manifests that were read a moment ago, so this much of each is kept. */
    private Contents contentsOf(SourcePart manifest) {
        return cache.get(
                keyOf(manifest),
                () -> read(manifest),
                contents -> (long) contents.hashes.length * Long.BYTES
                        + (contents.first.size() + 1L) * Manifests.BYTES_IN_HEAP);
    }

    private ContentsKey keyOf(SourcePart manifest) {
        return new ContentsKey(Manifests.Key.of(manifest), manifests.layout().hash());
    }

    private Contents read(SourcePart manifest) {
        LongStream.Builder hashes = LongStream.builder();
        LongSummaryStatistics sequences = new LongSummaryStatistics();
        List<SourceFile> first = new ArrayList<>();
        manifests.read(manifest, entry -> {
            hashes.add(hashOf(entry));
            sequences.accept(Manifests.sequenceOf(entry));
            return first.size() == ENTRIES_KEPT || first.add(manifests.describe(entry));
        });
        return new Contents(manifest, hashes.build().toArray(), first, sequences.getMax());
    }

    /** With no sequence numbers, only its size and count may tell a new file of an old path. */
    private long hashOf(ContentFile<?> entry) {
        long sequence = Manifests.sequenceOf(entry);
        String identity = entry.location()
                + '\0'
                + manifests.partitionOf(entry)
                + '\0'
                + sequence
                + (sequence == 0 ? " " + entry.fileSizeInBytes() + " " + entry.recordCount() : "")
                + (entry instanceof DeleteFile deletes
                        ? " " + deletes.contentOffset() + " " + deletes.equalityFieldIds()
                        : "");
        // The 48 bits of a key's hash alone would be too few for a large manifest.
        return KeyHash.of(identity.getBytes(StandardCharsets.UTF_8)) ^ ((long) identity.hashCode() << Integer.SIZE);
    }

    /** One entry for each of these hashes. */
    private List<SourceFile> entries(List<Contents> among, long[] hashes) {
        Map<Long, Integer> wanted = new HashMap<>();
        Arrays.stream(hashes).forEach(hash -> wanted.merge(hash, 1, Integer::sum));
        List<Supplier<List<SourceFile>>> reads = new ArrayList<>();
        for (Contents contents : among) {
            BitSet places = new BitSet();
            for (int i = 0; i < contents.hashes.length; i++) {
                if (Arrays.binarySearch(hashes, contents.hashes[i]) >= 0
                        && wanted.merge(contents.hashes[i], -1, Integer::sum) >= 0) {
                    places.set(i);
                }
            }
            reads.add(() -> entriesAt(contents, places));
        }
        return scheduler.map(reads, PARALLEL_READS, Supplier::get).stream()
                .flatMap(List::stream)
                .toList();
    }

    private List<SourceFile> entriesAt(Contents contents, BitSet places) {
        if (places.length() <= contents.first.size()) {
            return places.stream().mapToObj(contents.first::get).toList();
        }
        List<SourceFile> found = new ArrayList<>();
        AtomicInteger place = new AtomicInteger();
        manifests.read(contents.manifest, entry -> {
            if (places.get(place.getAndIncrement())) {
                found.add(manifests.describe(entry));
            }
            return place.get() < places.length();
        });
        return found;
    }

    private static long[] sortedHashes(List<Contents> some) {
        return some.stream()
                .flatMapToLong(contents -> Arrays.stream(contents.hashes))
                .sorted()
                .toArray();
    }

    /** Each of the others cancels one, since a table may list a file twice. */
    private static long[] surplus(long[] sorted, long[] others) {
        LongStream.Builder left = LongStream.builder();
        int next = 0;
        for (long hash : sorted) {
            while (next < others.length && others[next] < hash) {
                next++;
            }
            if (next < others.length && others[next] == hash) {
                next++;
            } else {
                left.add(hash);
            }
        }
        return left.build().toArray();
    }
}
