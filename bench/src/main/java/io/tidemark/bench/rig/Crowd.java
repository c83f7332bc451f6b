package io.tidemark.bench.rig;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.PieceKeepers;
import io.tidemark.engine.Settings;
import io.tidemark.engine.Transport;
import io.tidemark.engine.cluster.identity.Proofs;
import io.tidemark.engine.cluster.worker.Worker;
import io.tidemark.engine.source.Sources;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.run.IndexCopies;
import io.tidemark.format.run.RunWriter;
import io.tidemark.format.run.Scratch;
import io.tidemark.node.access.Tokens;
import io.tidemark.node.http.HttpTransport;
import io.tidemark.node.http.Security;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.DelayedStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Many workers of one slot in this process, since a thousand JVMs do not fit on one machine. Each polls the servers
 * over HTTP and runs real tasks, so servers cannot tell them from separate machines. They share a cache and the cores,
 * so a crowd shows what coordination costs, and not how fast that many machines would be.
 */
public final class Crowd implements AutoCloseable {
    private static final int WORKERS_PER_SLOW_ONE = 32;
    private static final int WORKERS_PER_VICTIM = 10;
    private static final long CACHE_BYTES = 1L << 30;

    private record Member(Worker worker, HttpTransport http, AtomicBoolean dead) {}

    private final List<Member> members = new ArrayList<>();

    Crowd(int size, ObjectStore store, Scheduler scheduler) {
        ReadCache cache = new ReadCache(scheduler, CACHE_BYTES);
        ObjectStore slowStore = new DelayedStore(store, scheduler, Duration.ofMillis(500), Duration.ofSeconds(3));
        Security security = new Security(
                Optional.ofNullable(NodeStats.token()).map(Tokens::of), Optional.empty(), Optional.empty());
        Proofs proofs = new Proofs(store, scheduler);
        for (int i = 0; i < size; i++) {
            // Not shared: thousands of threads would queue for the lock of one connection pool.
            HttpTransport http = new HttpTransport(security);
            http.keepToNodesOf(proofs, scheduler);
            AtomicBoolean dead = new AtomicBoolean();
            Transport transport = (url, message, timeout) -> {
                if (dead.get()) {
                    throw ErrorCode.UNAVAILABLE.error("This worker is dead");
                }
                return http.call(url, message, timeout);
            };
            ObjectStore own = i % WORKERS_PER_SLOW_ONE == 1 ? slowStore : store;

            // They share one heap, so none keeps its pieces.
            RunWriter runs = new RunWriter(own, scheduler, new ParquetFiles(own, scheduler, cache));
            Worker worker = new Worker(
                    new NodeContext(
                            scheduler,
                            own,
                            cache,
                            transport,
                            new SimpleMeterRegistry(),
                            Settings.DEFAULT,
                            runs,
                            new PieceKeepers(scheduler, null),
                            Sources.NONE,
                            new IndexCopies(Scratch.IN_HEAP, 0, scheduler)),
                    "crowd-" + i,
                    1);
            members.add(new Member(worker, http, dead));
            worker.start();
        }
    }

    public int size() {
        return members.size();
    }

    /** Silences every tenth worker for good, whatever it is running, and returns how many those are. */
    public int killTenth() {
        for (int i = 0; i < members.size(); i += WORKERS_PER_VICTIM) {
            members.get(i).dead().set(true);
            members.get(i).worker().close();
        }
        return Math.ceilDiv(members.size(), WORKERS_PER_VICTIM);
    }

    @Override
    public void close() {
        members.forEach(member -> member.worker().close());
        members.forEach(member -> member.http().close());
    }
}
