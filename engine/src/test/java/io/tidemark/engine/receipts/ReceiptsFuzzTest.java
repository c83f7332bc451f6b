package io.tidemark.engine.receipts;

import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.Storage;
import io.tidemark.format.fuzz.Fuzz;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Twins;
import io.tidemark.timeline.state.Receipt;
import io.tidemark.timeline.state.ReceiptKey;
import io.tidemark.timeline.state.ReceiptRun;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Runs of request ids and of files' digests. See {@link Fuzz}. */
class ReceiptsFuzzTest {
    private static final String RUN = "fuzzed";

    private record Node(Scheduler scheduler, ObjectStore store, ReadCache cache) implements Storage {}

    private final MemoryStore store = new MemoryStore();

    @Test
    void runsOfRequests() throws InterruptedException {
        Fuzz.run("runs of requests", 300, (fuzz, random) -> {
            List<ReceiptKey> keys = keys(random);
            List<Receipt> receipts = keys.stream()
                    .map(key -> new Receipt(key, random.nextLong(1L << 40)))
                    .toList();
            ReceiptRun run = RunOfRequests.write(cold(), RUN, receipts, 0);
            fuzz.checkSealed(RUN, store.get(RUN), receipts, random, bytes -> {
                Twins.put(store, RUN, bytes);
                return new RunOfRequests(cold(), run).among(Set.copyOf(keys));
            });
        });
    }

    @Test
    void runsOfReceipts() throws InterruptedException {
        Fuzz.run("runs of receipts", 300, (fuzz, random) -> {
            List<ReceiptKey> keys = keys(random);
            ReceiptRun run = RunOfReceipts.write(cold(), RUN, keys.stream(), 0).run();
            fuzz.checkSealed(RUN, store.get(RUN), keys, random, bytes -> {
                store.put(RUN, bytes);
                return new RunOfReceipts(cold(), run).among(keys);
            });
        });
    }

    private static List<ReceiptKey> keys(Random random) {
        return random.longs(1 + random.nextInt(1 << random.nextInt(12)))
                .mapToObj(id -> ReceiptKey.of("request " + id))
                .sorted(ReceiptKey.ORDER)
                .toList();
    }

    private Storage cold() {
        return new Node(Fuzz.INLINE, store, Fuzz.emptyCache());
    }
}
