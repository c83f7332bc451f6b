package io.tidemark.engine.follow;

import io.tidemark.core.CacheKey;
import io.tidemark.core.HeapAccount;
import io.tidemark.core.HeapGate;
import io.tidemark.core.Origin;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.source.Difference;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourceReader;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.TakeIn;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.tail.KeySetBuilder;
import io.tidemark.store.wrapper.DoubledStore;
import io.tidemark.timeline.state.SourceSnapshot;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Reads the {@link Evidence} of a step on this node, with no task. After the lists of files it takes one round of requests. The
 * node's cache keeps the outcome, so its reads and its follower read each commit once.
 *
 * @param layout and {@code schema} are those of the source's head
 */
record EvidenceReader(NodeContext node, String layout, Schema schema) {
    private static final int MOST_ENTRIES = 20_000;
    /** Enough for the rewrite of a few dozen files. */
    private static final int HURRIED_READS = 48;

    /** A key set that is being made, with its copy. */
    private static final long BYTES_PER_DELETED_KEY = 128;
    /** So many of the largest steps can be read at once. */
    private static final int STEPS_IN_THE_ACCOUNT = 2;

    /** A listing names lists of files that never change, and so the files as they were then. */
    private record Step(String from, String to) implements Origin {
        @Override
        public long heapBytes() {
            return from.length() + to.length();
        }
    }

    private record Key(Step origin, long fromId, long toId, String layout, Schema schema) implements CacheKey {}

    /** A path that is used again comes with another sequence number. */
    private record Entry(SourceFile listed) implements Origin {}

    private record KeysKey(Entry origin, String layout) implements CacheKey {}

    private static final class TooLarge extends RuntimeException {
        TooLarge() {
            super(null, null, false, false);
        }
    }

    /** For one step that a fresh read waits for. That is the slowest of several requests, in each of three turns. */
    EvidenceReader hurried() {
        return new EvidenceReader(
                node.through(DoubledStore.ifDistant(node.store(), node.scheduler(), HURRIED_READS)), layout, schema);
    }

    /** Empty if the source cannot tell what changed, or if that is too much for one node's memory. */
    Optional<Evidence> read(SourceSnapshot from, SourceSnapshot to) {
        return read(from, to, _ -> {});
    }

    /** @param early gets what has changed before the files are read, unless another caller does the reading */
    Optional<Evidence> read(SourceSnapshot from, SourceSnapshot to, Consumer<Difference> early) {
        return node.cache()
                .get(
                        new Key(new Step(from.listing(), to.listing()), from.id(), to.id(), layout, schema),
                        () -> readerOn(node).changes(from, to, MOST_ENTRIES).flatMap(difference -> {
                            early.accept(difference);
                            return readIfItFits(difference);
                        }),
                        found ->
                                layout.length() + found.map(Evidence::heapBytes).orElse(0L));
    }

    private Optional<Evidence> readIfItFits(Difference difference) {
        Set<String> gone = difference.removed().stream()
                .filter(SourceFile::holdsRows)
                .map(file -> file.provenance().nameOf(file.location()))
                .collect(Collectors.toSet());
        // A rewrite removes each file with its deletes, which then concern no row.
        List<SourceFile> removed = difference.removed().stream()
                .filter(file -> difference.byName() || !gone.contains(file.referenced()))
                .toList();
        List<SourceFile> files = Stream.of(
                        difference.added().stream().filter(SourceFile::holdsRows),
                        EqualityDeletes.toRecord(difference, readerOn(node)).stream(),
                        Stream.of(difference.added(), removed, difference.standing())
                                .flatMap(List::stream)
                                .filter(SourceFile::deletesByPosition))
                .flatMap(some -> some)
                .toList();
        long mostBytes = node.scheduler().heap().sizeOf(HeapAccount.SOURCE_CHANGES) / STEPS_IN_THE_ACCOUNT;
        long likelyBytes = files.stream()
                .filter(file -> !file.holdsRows())
                .mapToLong(file -> file.deletesByPosition()
                        ? Math.clamp(file.rows(), 0, mostBytes)
                        : BYTES_PER_DELETED_KEY * Math.clamp(file.rows(), 0, mostBytes))
                .sum();
        try {
            return likelyBytes > mostBytes
                    ? Optional.empty()
                    : Optional.of(HeapGate.during(
                            node.scheduler(),
                            node.scheduler().heap().claim(HeapAccount.SOURCE_CHANGES),
                            likelyBytes,
                            () -> new Reading(difference, mostBytes).of(files)));
        } catch (TooLarge _) {
            return Optional.empty();
        }
    }

    private SourceReader readerOn(NodeContext view) {
        return node.sources().reader(layout, view.store(), node.scheduler(), node.cache());
    }

    private final class Reading {
        private final Difference difference;

        private final NodeContext ofDeletes;
        private final SourceReader data;
        private final SourceReader deletes;
        private final Map<SourceFile.Key, ParquetSource> footers = new ConcurrentHashMap<>();
        private final Map<SourceFile, Evidence.KeySet> keySets = new ConcurrentHashMap<>();
        private final Map<SourceFile, Map<String, RoaringBitmap>> positions = new ConcurrentHashMap<>();
        /** A writer's count of rows is only a guess. */
        private final AtomicLong bytesLeft;

        Reading(Difference difference, long mostBytes) {
            this.difference = difference;
            this.bytesLeft = new AtomicLong(mostBytes);
            this.ofDeletes = SmallDeleteFiles.keptBy(
                    node,
                    Stream.of(difference.added(), difference.removed(), difference.standing())
                            .flatMap(List::stream)
                            .filter(file -> !file.holdsRows()));
            this.deletes = readerOn(ofDeletes);
            this.data = readerOn(node.during(TakeIn.of(new SmallDataFiles(node.store(), difference.added()))));
        }

        Evidence of(List<SourceFile> files) {
            node.scheduler().map(files, SourceTask.parallelReads(node), this::read);
            return new Evidence(difference, footers, keySets, positions);
        }

        private SourceFile read(SourceFile file) {
            if (file.holdsRows()) {
                footers.put(file.key(), data.inspect(file, schema));
            } else if (file.deletesByPosition()) {
                Map<String, RoaringBitmap> byName = deletes.positions(file);
                spend(Evidence.bytesOf(byName));
                positions.put(file, byName);
            } else {
                keySets.put(file, sharedKeysOf(file));
            }
            return file;
        }

        /** The deletes that stand against a rewrite's output are those of the commits just before. */
        private Evidence.KeySet sharedKeysOf(SourceFile file) {
            KeysKey key = new KeysKey(new Entry(file), layout);
            if (node.cache().ifPresent(key) instanceof Evidence.KeySet known) {
                spend(2L * known.bytes().length);
                // Each set of a record has a place of its own.
                return new Evidence.KeySet(known.columns(), known.bytes().clone(), known.count(), known.digested());
            }
            Evidence.KeySet keys = keysOf(file);
            node.cache().put(key, keys, (long) layout.length() + keys.bytes().length);
            return keys;
        }

        private Evidence.KeySet keysOf(SourceFile file) {
            List<Column> columns = EqualityDeletes.columnsOf(file, deletes);
            KeySetBuilder keys = new KeySetBuilder();
            EqualityDeletes.readKeys(file, columns, ofDeletes, deletes, batch -> {
                spend(Math.max(
                        BYTES_PER_DELETED_KEY * batch.count(),
                        2L * (batch.offsets()[batch.count()] - batch.offsets()[0])));
                keys.addDeleted(batch);
            });
            return new Evidence.KeySet(columns, keys.finish(), keys.count(), keys.digested());
        }

        private void spend(long bytes) {
            if (bytesLeft.addAndGet(-bytes) < 0) {
                throw new TooLarge();
            }
        }
    }
}
