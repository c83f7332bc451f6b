package io.tidemark.engine.lookup;

import io.tidemark.core.JobCosts;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.liveness.Readers;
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
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * While an index is busy, takes each new part from the sequencer into the caches. The sequencer has read the part a round trip
 * before it commits it, so lookups find it ready, and the store is not asked.
 */
final class PartFeed {
    private static final Logger LOG = LoggerFactory.getLogger(PartFeed.class);
    private static final int MOST_AT_ONCE = 16;

    private final Readers readers;
    private final TableSource source;
    private final TableViews views;
    private final BusyIndexes busy;
    private final AtomicBoolean running = new AtomicBoolean();
    private final AtomicInteger preparing = new AtomicInteger();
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
        while (!busy.in(source.known()).isEmpty()) {
            Optional<ComingPart.Some> coming = source.freshHashes().partsAfter(last);
            if (coming.isEmpty()) {
                restingUntilNanos = readers.scheduler().nanoTime() + ComingParts.LONGEST_WAIT.toNanos();
                return;
            }
            last = coming.get().last();
            coming.get().parts().forEach(this::startToPrepare);
        }
    }

    private void startToPrepare(ComingPart coming) {
        if (preparing.get() < MOST_AT_ONCE) {
            preparing.incrementAndGet();
            readers.scheduler().start(() -> {
                try {
                    JobCosts.of(
                            "PrepareParts",
                            () -> prepare(coming.part(), readers.having(coming.location(), coming.bytes())));
                } catch (TidemarkException e) {
                    LOG.debug("Cannot prepare a part; lookups load what they need, and report their own errors", e);
                } finally {
                    preparing.decrementAndGet();
                }
            });
        }
    }

    private Part prepare(Part part, Readers atHand) {
        TableState state = source.known();
        if (part.keys() instanceof KeysRef keys && keys.count() > 0) {
            views.expect(keys, atHand.keySets());
            atHand.keySets().keys(keys, new int[0]);
        }
        if (part.data() instanceof ParquetSource file) {
            for (Index index : busy.in(state)) {
                IndexSpec spec = index.spec();
                FileEntries entries = new FileEntries(atHand, spec.terms(), spec.carried());
                List<Shard> shards = part.entries().get(index.id());
                if (shards == null) {
                    if (spec.covering()) {
                        var unused = entries.keep(file);
                    }
                } else if (!spec.encodesKeyOf(state.schema())) {
                    shards.forEach(shard -> atHand.runs().loadWhole(spec.layout(), shard));
                } else if (spec.covering()) {
                    entries.keepFrom(file, shards);
                }
            }
        }
        return part;
    }
}
