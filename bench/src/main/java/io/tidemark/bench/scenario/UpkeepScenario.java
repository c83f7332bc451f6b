package io.tidemark.bench.scenario;

import io.tidemark.bench.measure.Latency;
import io.tidemark.bench.measure.Samples;
import io.tidemark.bench.measure.Usage;
import io.tidemark.bench.measure.UsageMeter;
import io.tidemark.bench.measure.Window;
import io.tidemark.bench.model.Counted;
import io.tidemark.bench.model.Question;
import io.tidemark.bench.traffic.IndexKind;
import io.tidemark.bench.workload.Postcodes;
import io.tidemark.client.Count;
import io.tidemark.client.Read;
import io.tidemark.client.Verification;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.JobCosts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;

/**
 * Measures what a table with both indexes costs to keep under ingest, for each written key, and then what lookups and counts cost
 * on it. No lookup comes before the first of two windows, so the servers then have only what they load unasked.
 *
 * @param warmUp lets workers copy their share of the record-key index
 * @param countedRank the counted postcodes are the next most common from this one on
 * @param verify also compares both indexes with the table in full
 */
public record UpkeepScenario(
        Duration warmUp,
        Duration window,
        LookupLoad load,
        Duration lookupTime,
        int counts,
        int countedRank,
        boolean verify) {
    private static final List<IndexKind> INDEXES = List.of(IndexKind.KEY, IndexKind.POSTCODE);
    private static final List<String> JOBS_OF_SERVERS =
            List.of(UsageMeter.SERVERS, "FillDiskCache", "LoadDirectories", "MakeFilters");

    /** Taking the digests of imported files, and counting duplicate keys. */
    private static final List<String> ONE_OFF_JOBS = List.of("ExamineFiles", "TakeSurvey");

    private static final JobCosts.Cost NO_COST = new JobCosts.Cost(0, 0, 0);
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(500);

    /** Of servers and workers together: commits, settling, merging, compaction and cleanup. Writers' uploads are extra. */
    record PerKey(double bytes, double requestsPerThousand, double coreMicros) {
        static PerKey of(JobCosts.Cost cost, long keys) {
            return new PerKey(
                    (double) cost.bytes() / keys, 1000.0 * cost.requests() / keys, 1e6 * cost.cpuSeconds() / keys);
        }
    }

    /** What the servers spent on each lookup, over their cost of ingest. */
    record PerLookup(double indexReads, double storeRequests, double storeBytes, double coreMillis) {}

    record Asked(List<LookupLoad.Result> lookups, PerLookup perLookup, Map<String, JobCosts.Cost> jobs) {}

    /**
     * @param standingPerKey less the jobs that an import or a build causes once
     * @param shareOfPuts of the requests, those that S3 bills as it does a PUT
     */
    record Upkeep(
            double seconds,
            long keys,
            PerKey perKey,
            PerKey standingPerKey,
            double shareOfPuts,
            double meanUnsettledKeys,
            long mostUnsettledKeys,
            CommitLatency commitMs,
            Usage usage,
            Map<String, JobCosts.Cost> jobs) {}

    record Counts(Latency ms, List<Double> eachMs, double rows, double indexReads, double dataReads) {}

    record Figures(
            IndexBuild.Result build,
            Upkeep warmUp,
            Upkeep upkeep,
            Asked firstLookups,
            Asked laterLookups,
            Counts counts,
            List<Verification> verified) {
        List<Long> rowCounts() {
            return verified.stream().map(Verification::rows).toList();
        }
    }

    public Report run(Trial trial) {
        requireWriters(trial);
        IndexBuild.Result built = new IndexBuild(trial, INDEXES, 0).awaitReady();
        trial.startTraffic();
        Figures figures = keepUp(trial, built);
        return new Report(trial.summary(trial.verdict(figures.rowCounts())), figures);
    }

    static void requireWriters(Trial trial) {
        if (!trial.ingesting()) {
            throw ErrorCode.INVALID.error("Cannot measure upkeep with no writers. Leave out --quiet.");
        }
    }

    /** Begins with both indexes ready and the writers running, and stops those. */
    Figures keepUp(Trial trial, IndexBuild.Result build) {
        Upkeep warming = measure(trial, warmUp);
        Upkeep upkeep = measure(trial, window);
        Asked first = ask(trial, upkeep);
        Asked later = ask(trial, upkeep);
        Counts counted = count(trial);
        trial.drain(INDEXES);
        List<Verification> verified =
                verify ? INDEXES.stream().map(kind -> verify(trial, kind)).toList() : List.of();
        return new Figures(build, warming, upkeep, first, later, counted, verified);
    }

    static Verification verify(Trial trial, IndexKind kind) {
        Verification result = trial.table().index(kind.indexName()).verify();
        if (!result.exact()) {
            trial.judge().fault("The " + kind.indexName() + " index is not exact: " + result);
        }
        return result;
    }

    private Asked ask(Trial trial, Upkeep standing) {
        UsageMeter meter = trial.rig().meter();
        long start = System.nanoTime();
        List<LookupLoad.Result> results = load.run(trial, () -> trial.idle(lookupTime));
        meter.read();
        Map<String, JobCosts.Cost> jobs = meter.byJob();

        JobCosts.Cost spent = JOBS_OF_SERVERS.stream()
                .map(job -> jobs.getOrDefault(job, NO_COST))
                .reduce(NO_COST, (sum, cost) -> sum.plus(cost, 1))
                .plus(
                        standing.jobs().getOrDefault(UsageMeter.SERVERS, NO_COST),
                        -Window.since(start).seconds() / standing.seconds());
        double count = Math.max(
                1,
                results.stream().mapToLong(result -> result.totals().lookups()).sum());
        PerLookup each = new PerLookup(
                results.stream()
                                .mapToLong(result -> result.totals().indexReads())
                                .sum()
                        / count,
                spent.requests() / count,
                spent.bytes() / count,
                1000 * spent.cpuSeconds() / count);
        trial.rig().console().say("%s", each);
        return new Asked(results, each, jobs);
    }

    private static Upkeep measure(Trial trial, Duration length) {
        UsageMeter meter = trial.rig().meter();
        int before = trial.ledger().size();
        long start = System.nanoTime();
        LongSummaryStatistics unsettled = new LongSummaryStatistics();
        do {
            trial.idle(SAMPLE_INTERVAL);
            unsettled.accept(trial.get("").required("unsettled_keys").asLong());
        } while (trial.rig().scheduler().since(start).compareTo(length) < 0);
        Window window = Window.since(start);
        Usage used = meter.read();
        long keys = Math.max(1L, trial.ledger().size() - before)
                * trial.workload().traffic().rowsPerCommit();
        PerKey perKey = new PerKey(
                (double) (used.storeBytesRead() + used.storeBytesWritten()) / keys,
                1000.0 * used.storeRequests() / keys,
                1e6 * used.coreSeconds() / keys);
        trial.rig()
                .console()
                .say(
                        "%,d keys in %.0f s, at most %,d unsettled: %s",
                        keys, window.seconds(), unsettled.getMax(), perKey);
        Map<String, JobCosts.Cost> jobs = meter.byJob();
        jobs.forEach((job, cost) -> {
            PerKey share = PerKey.of(cost, keys);
            trial.rig()
                    .console()
                    .say(
                            "  %-18s %,8.0f bytes %7.3f requests a thousand %6.2f µs",
                            job, share.bytes(), share.requestsPerThousand(), share.coreMicros());
        });
        JobCosts.Cost standing = jobs.entrySet().stream()
                .filter(job -> !ONE_OFF_JOBS.contains(job.getKey()))
                .map(Map.Entry::getValue)
                .reduce(NO_COST, (sum, cost) -> sum.plus(cost, 1));
        return new Upkeep(
                window.seconds(),
                keys,
                perKey,
                PerKey.of(standing, keys),
                (double) meter.puts() / used.storeRequests(),
                unsettled.getAverage(),
                unsettled.getMax(),
                CommitLatency.within(trial.ingest(), List.of(window)),
                used,
                jobs);
    }

    /** One at a time and a second apart, so that each finds new commits unsettled. */
    private Counts count(Trial trial) {
        Samples times = new Samples();
        long begin = System.nanoTime();
        List<Double> eachMs = new ArrayList<>();
        List<Count> replies = new ArrayList<>();
        for (int i = 0; i < counts; i++) {
            Question question = new Question.Postcode(Postcodes.ofRank(countedRank + i));
            long acknowledged = trial.ledger().highestInstant();
            long start = System.nanoTime();
            Count reply = trial.table()
                    .index(IndexKind.POSTCODE.indexName())
                    .count(question.condition(trial.workload()), Read.latest());
            times.add(start);
            eachMs.add(Math.rint(Window.since(start).seconds() * 1000));
            if (reply.instant() < acknowledged) {
                trial.judge()
                        .fault("A count read instant " + reply.instant() + " after " + acknowledged
                                + " was acknowledged");
            }
            trial.judge().submit(new Counted(question, reply.instant(), reply.count()));
            replies.add(reply);
            trial.idle(Duration.ofSeconds(1));
        }
        Counts counted = new Counts(
                times.within(Window.since(begin)),
                eachMs,
                replies.stream().mapToLong(Count::count).average().orElse(0),
                replies.stream()
                        .mapToLong(reply -> reply.stats().indexReads())
                        .average()
                        .orElse(0),
                replies.stream()
                        .mapToLong(reply -> reply.stats().dataReads())
                        .average()
                        .orElse(0));
        trial.rig().console().say("%s", counted);
        return counted;
    }
}
