package io.tidemark.engine.lookup;

import io.tidemark.core.ReadCache;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.engine.liveness.TableView;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.part.KeysRef;
import io.tidemark.format.part.Part;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.Shard;
import io.tidemark.format.tail.ComingPart;
import io.tidemark.format.tail.ComingParts;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * While an index is busy, takes each new part from the sequencer into the caches. The sequencer has read the part a round trip
 * before it commits it, so lookups find it ready, and the store is not asked.
 */
final class PartFeed {
    private static final int MOST_TRACKED = 8192;

    /** @param seenAt an instant before its commit */
    private record Prepared(@Nullable KeysRef keys, long seenAt, ReadCache values) {}

    private final Readers readers;
    private final TableSource source;
    private final TableViews views;
    private final BusyIndexes busy;
    private final AtomicBoolean running = new AtomicBoolean();
    private volatile long restingUntilNanos;

    PartFeed(Readers readers, TableSource source, TableViews views, BusyIndexes busy) {
        this.readers = readers;
        this.source = source;
        this.views = views;
        this.busy = busy;
        this.restingUntilNanos = readers.scheduler().nanoTime();
    }

    void keepRunning() {
        if (!running.get()
                && readers.scheduler().nanoTime() - restingUntilNanos >= 0
                && running.compareAndSet(false, true)) {
            readers.scheduler().after(Duration.ZERO, () -> {
                try {
                    follow();
                } finally {
                    running.set(false);
                }
            });
        }
    }

    private void follow() {
        long last = Long.MAX_VALUE;
        long settled = 0;
        Deque<Prepared> prepared = new ArrayDeque<>();
        while (!busy.in(source.known()).isEmpty()) {
            Optional<ComingPart.Some> coming = source.freshHashes().partsAfter(last);
            if (coming.isEmpty()) {
                restingUntilNanos = readers.scheduler().nanoTime() + ComingParts.LONGEST_WAIT.toNanos();
                return;
            }
            last = coming.get().last();
            TableState state = source.known();
            for (ComingPart part : coming.get().parts()) {
                Readers ahead = readers.loadingAhead();
                prepared.addLast(new Prepared(part.part().keys(), state.instant(), ahead.cache()));
                startToPrepare(part, ahead);
            }
            if (TableView.settledInstant(state) > settled) {
                settled = TableView.settledInstant(state);
                withdrawSettled(prepared, state);
            }
            while (prepared.size() > MOST_TRACKED) {
                prepared.removeFirst();
            }
        }
    }

    private void withdrawSettled(Deque<Prepared> prepared, TableState state) {
        Set<KeysRef> inTail = new HashSet<>();
        state.tail().commits().values().forEach(commit -> inTail.addAll(commit.parts()));
        long settled = TableView.settledInstant(state);
        List<ReadCache> left = new ArrayList<>();
        for (Iterator<Prepared> each = prepared.iterator(); each.hasNext(); ) {
            Prepared part = each.next();
            if (part.seenAt() < settled && !inTail.contains(part.keys())) {
                left.add(part.values());
                each.remove();
            }
        }
        readers.scheduler().after(NewsLoader.GRACE, () -> left.forEach(ReadCache::withdraw));
    }

    private void startToPrepare(ComingPart coming, Readers ahead) {
        long bytes = coming.bytes().length
                + (coming.part().data() instanceof ParquetSource file ? FileEntries.bytesToLoad(file) : 0);
        var unused = ahead.cache().startIfRoom(bytes, () -> NewsLoader.attempt(() -> prepare(coming, ahead)));
    }

    /** @param ahead for what is of use only while the tail has the part */
    private void prepare(ComingPart coming, Readers ahead) {
        Part part = coming.part();
        Readers lasting = readers.having(coming.location(), coming.bytes());
        Readers atHand = ahead.having(coming.location(), coming.bytes());
        TableState state = source.known();
        if (part.keys() instanceof KeysRef keys && keys.count() > 0) {
            views.expect(keys, atHand.keySets());
            atHand.keySets().keys(keys, new int[0]);
        }
        if (part.data() instanceof ParquetSource file) {
            for (Index index : busy.in(state)) {
                IndexSpec spec = index.spec();
                boolean ofRecordKey = spec.encodesKeyOf(state.schema());
                FileEntries entries = new FileEntries(atHand, spec.terms(), spec.carried());
                List<Shard> shards = part.entries().get(index.id());
                if (ofRecordKey && !spec.covering()) {
                    ahead.parquet().prepareForFetches(file);
                } else if (shards == null) {
                    if (ofRecordKey) {
                        var unused = entries.keep(file);
                    } else {
                        new DebtRuns(lasting, spec).prepare(file);
                    }
                } else if (!ofRecordKey) {
                    shards.forEach(shard -> lasting.runs().loadWhole(spec.layout(), shard));
                } else {
                    entries.keepFrom(file, shards);
                }
            }
        }
    }
}
