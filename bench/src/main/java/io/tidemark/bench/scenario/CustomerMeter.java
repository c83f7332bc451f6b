package io.tidemark.bench.scenario;

import io.tidemark.bench.lake.Lake;
import io.tidemark.bench.lake.Shares;
import io.tidemark.bench.measure.Usage;
import io.tidemark.bench.measure.UsageMeter;
import io.tidemark.bench.measure.Window;
import io.tidemark.bench.rig.ImitatedS3;
import io.tidemark.bench.rig.Requests;
import io.tidemark.bench.rig.Rig;
import io.tidemark.core.JobCosts;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;

/** Measures a step of the customer's job from its creation on. Requests are counted at the store, whoever made them. */
final class CustomerMeter {
    /**
     * @param percentRead of the bytes of the files that the table began with
     * @param percentReadWithLaterFiles the same with the files that were written meanwhile, on both sides of the share
     * @param requestsPerFile for the files that the table began with, without those that got 503
     * @param benchCoreSeconds of the writers, the source's upkeep and the gateway
     */
    record Step(
            double seconds,
            double percentRead,
            double percentReadWithLaterFiles,
            double requestsPerFile,
            Usage nodes,
            double minioCoreSeconds,
            double benchCoreSeconds,
            Map<Lake.Part, Requests> store,
            Map<String, JobCosts.Cost> jobs) {}

    private final ImitatedS3 s3;
    private final Shares shares;
    private final Lake lake;
    private final UsageMeter nodes;
    private final Map<Lake.Part, Requests> before;
    private final Duration minioBefore;
    private final Duration benchBefore = ownCpu();
    private final long startNanos;

    CustomerMeter(Rig rig, ImitatedS3 s3, Shares shares, Lake lake) {
        this.s3 = s3;
        this.shares = shares;
        this.lake = lake;
        this.nodes = rig.meter();
        this.before = requests();
        this.minioBefore = s3.minioCpu();
        this.startNanos = System.nanoTime();
    }

    Step read() {
        double seconds = Window.since(startNanos).seconds();
        Map<Lake.Part, Requests> store = new EnumMap<>(Lake.Part.class);
        requests().forEach((part, total) -> store.put(part, total.minus(before.getOrDefault(part, Requests.NONE))));
        Requests first = store.getOrDefault(Lake.Part.FIRST_FILES, Requests.NONE);
        Requests all = first.plus(store.getOrDefault(Lake.Part.LATER_FILES, Requests.NONE));
        return new Step(
                seconds,
                100.0 * first.bytesRead() / lake.firstBytes(),
                100.0 * all.bytesRead() / (lake.firstBytes() + lake.laterBytes()),
                (double) (first.requests() - first.throttled()) / lake.firstFileCount(),
                nodes.read(),
                s3.minioCpu().minus(minioBefore).toMillis() / 1e3,
                ownCpu().minus(benchBefore).toMillis() / 1e3,
                store,
                nodes.byJob());
    }

    private Map<Lake.Part, Requests> requests() {
        Map<Lake.Part, Requests> all = new EnumMap<>(Lake.Part.class);
        all.putAll(s3.requests(Lake.Part::of));
        shares.requests().forEach((part, more) -> all.merge(part, more, Requests::plus));
        return all;
    }

    private static Duration ownCpu() {
        return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    }
}
