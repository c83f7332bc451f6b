package io.tidemark.bench.scenario;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.bench.lake.Lake;
import io.tidemark.bench.lake.Shares;
import io.tidemark.bench.lake.SourceTable;
import io.tidemark.bench.measure.Latency;
import io.tidemark.bench.measure.Window;
import io.tidemark.bench.model.Judge;
import io.tidemark.bench.model.Ledger;
import io.tidemark.bench.rig.ImitatedS3;
import io.tidemark.bench.rig.Requests;
import io.tidemark.bench.rig.Rig;
import io.tidemark.bench.scenario.CustomerMeter.Step;
import io.tidemark.bench.traffic.IndexKind;
import io.tidemark.bench.traffic.Ingest;
import io.tidemark.bench.traffic.Lookups;
import io.tidemark.bench.traffic.QuestionMix;
import io.tidemark.bench.workload.Workload;
import io.tidemark.client.IndexDefinition;
import io.tidemark.client.Table;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The main job on the customer's table, once, on a fresh cluster: the take-in, both builds, lookups, and every check. */
public final class CustomerJob implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofMinutes(15);
    /** A read waits no longer than this for a follower. */
    private static final Duration LONGEST_CATCH_UP = Duration.ofSeconds(10);

    private static final Duration LONG_EXPIRY = Duration.ofMillis(100);

    /** With more, rewriting their manifest takes seconds, and writers that take turns fall ever further behind the standard rate. */
    private static final int MOST_FILES_WITH_DEFAULT_MANIFESTS = 10_000;

    private static final int PARALLEL_LISTINGS = 8;
    private static final Duration PART_OF_A_RECOVERY = Duration.ofSeconds(15);
    private static final int PARTS_OF_A_RECOVERY = 4;
    private static final int COLD_LOOKUPS = 10;
    private static final int KEYS_PER_SECOND = 10;
    private static final int POSTCODES_PER_SECOND = 1;
    /** An analyst's page. Each row lies in another file, and costs requests of its own. */
    private static final int ROWS_OF_A_POSTCODE = 100;

    private static final int MOST_KEYS_PROBED = 2_000;
    /** A page cannot show that a row is missing, so some rare postcodes are read whole. */
    private static final int POSTCODES_PROBED = 2;

    private static final int ROWS_OF_A_RARE_POSTCODE = 10;

    public enum Way {
        FOLLOW,
        IMPORT
    }

    /**
     * @param retention of the table
     * @param sourceRetention of a source's snapshots. Those of the first half of its head start stand for old ones, and go at once.
     * @param upkeep the pause between two rounds of a source's expiry and compaction
     * @param headStart how long a source's writers have run when the following begins
     * @param lookups how long lookups go on, and writers with them, when both indexes are ready
     * @param mostIngest writers stop after this even if the job has not ended, so that the disk does not fill
     * @param idleWindow after the lookups, writers and upkeep go on alone for as long as the job took
     */
    public record Times(
            Duration retention,
            Duration sourceRetention,
            Duration upkeep,
            Duration headStart,
            Duration lookups,
            Duration mostIngest,
            boolean idleWindow) {}

    /**
     * @param covered the indexes include the columns that lookups ask for
     * @param withNoWorker all are killed when the indexes are ready, and come back a minute before the lookups end
     * @param rate scales the lookups of a second
     */
    public record Reads(boolean covered, boolean withNoWorker, double rate) {}

    /**
     * @param retried how often the client gave up, so that its writer had to call again
     * @param outlastedTheJob false if the writers had to stop first, which made the rest of the job easier
     */
    public record Commits(
            int due,
            int passed,
            int retried,
            boolean outlastedTheJob,
            CommitLatency duringJobMs,
            CommitLatency whenReadyMs,
            @Nullable CommitLatency idleMs) {}

    /** @param coldMs the first ten, one after the other, or as many as there was time for */
    public record Asked(IndexKind index, double firstMs, Latency coldMs, Latency laterMs, Lookups.Totals totals) {}

    /**
     * @param lagSeconds how far the table was behind when its indexes were ready
     * @param catchUpSeconds from the last commit until a fresh read was answered
     */
    public record Source(int compactions, long expiredSnapshots, double lagSeconds, double catchUpSeconds) {}

    /** @param job from the start of the take-in until both indexes are ready */
    public record Result(
            Step takeIn,
            Step builds,
            Step job,
            double longestLockMs,
            Commits commits,
            @Nullable Source source,
            List<Asked> lookups,
            List<JsonNode> verified,
            Judge.Verdict checked,
            JsonNode tableAtEnd) {
        /** No answer was wrong, and no commit failed. */
        public boolean ok() {
            return checked.faults() == checked.failedLookups() && commits.passed() == commits.due();
        }

        /** What is right, but not good enough. */
        @JsonProperty
        public List<String> missed() {
            List<String> missed = new ArrayList<>();
            if (job.percentRead() >= 1) {
                missed.add("the job read 1% of the table or more");
            }
            if (!commits.outlastedTheJob()) {
                missed.add("the writers had to stop before the job ended");
            }
            if (checked.failedLookups() > 0) {
                missed.add(checked.failedLookups() + " lookups got an error");
            }
            if (source != null && source.catchUpSeconds() > LONGEST_CATCH_UP.toSeconds()) {
                missed.add("the table was " + Math.round(source.catchUpSeconds()) + " s of work behind its source");
            }
            return missed;
        }

        public List<String> describe() {
            return List.of(
                    describe("take-in", takeIn),
                    describe("builds", builds),
                    describe("both", job),
                    describe(commits),
                    describe(lookups.getFirst()),
                    describe(lookups.getLast()),
                    describe(checked, verified),
                    "missed   " + (missed().isEmpty() ? "nothing" : String.join("; ", missed())));
        }

        private static String describe(Commits commits) {
            Latency writes = commits.duringJobMs().write();
            return String.format(
                            Locale.ROOT,
                            "commits  %d of %d passed; during the job p50 %.0f ms, p99 %.0f ms of %d; afterwards %.0f and %.0f ms",
                            commits.passed(),
                            commits.due(),
                            writes.p50(),
                            writes.p99(),
                            writes.count(),
                            commits.whenReadyMs().write().p50(),
                            commits.whenReadyMs().write().p99())
                    + (commits.idleMs() instanceof CommitLatency idle
                            ? String.format(
                                    Locale.ROOT,
                                    "; idle %.0f and %.0f ms of %d",
                                    idle.write().p50(),
                                    idle.write().p99(),
                                    idle.write().count())
                            : "");
        }

        private static String describe(Judge.Verdict checked, List<JsonNode> verified) {
            return "checked  " + checked.answers() + " answers" + (verified.isEmpty() ? ": " : " and both indexes: ")
                    + (checked.faults() - checked.failedLookups()) + " faults";
        }

        private static String describe(String name, Step step) {
            return String.format(
                    Locale.ROOT,
                    "%-8s %.1f s, %.1f core-seconds, %.3f%% of the table read (%.3f%% with later files), %.1f requests a file, %d got 503, $%.2f for all requests",
                    name,
                    step.seconds(),
                    step.nodes().coreSeconds(),
                    step.percentRead(),
                    step.percentReadWithLaterFiles(),
                    step.requestsPerFile(),
                    step.store().values().stream()
                            .mapToLong(Requests::throttled)
                            .sum(),
                    step.store().values().stream()
                            .mapToDouble(Requests::dollars)
                            .sum());
        }

        private static String describe(Asked asked) {
            return String.format(
                    Locale.ROOT,
                    "%-8s the first lookup %.0f ms, cold p50 %.0f ms, later p50 %.0f ms and p99 %.0f ms",
                    asked.index().indexName(),
                    asked.firstMs(),
                    asked.coldMs().p50(),
                    asked.laterMs().p50(),
                    asked.laterMs().p99());
        }
    }

    private final Rig rig;
    private final Scheduler scheduler;
    private final ImitatedS3 s3;
    private final Shares shares;
    private final Lake lake;
    private final Workload workload;
    private final Times times;
    private final Reads reads;

    /** The index on the key, and the one on the postcode. */
    private final List<IndexKind> both;

    private final Trial.Settings settings;
    private final CompletableFuture<Boolean> stopping = new CompletableFuture<>();
    private final Deque<Runnable> writers = new ArrayDeque<>();
    private @Nullable SourceTable source;

    public CustomerJob(Rig rig, ImitatedS3 s3, Shares shares, Lake lake, Workload workload, Times times, Reads reads) {
        this.reads = reads;
        this.both = reads.covered()
                ? List.of(IndexKind.COVERING_KEY, IndexKind.COVERING_POSTCODE)
                : List.of(IndexKind.KEY, IndexKind.POSTCODE);
        this.shares = shares;
        this.rig = rig;
        this.scheduler = rig.scheduler();
        this.s3 = s3;
        this.lake = lake;
        this.workload = workload;
        this.times = times;
        this.settings = new Trial.Settings(times.retention(), Duration.ZERO, ROWS_OF_A_POSTCODE);
    }

    /** @param verify whether the service compares both indexes with a scan, which takes longer than the job */
    public Result run(Way way, boolean verify) {
        Supplier<Trial.Opening> takeIn = way == Way.FOLLOW ? prepareToFollow() : prepareToImport();
        rig.console().say("The job begins at %s", Instant.now());
        long start = System.nanoTime();
        CustomerMeter meter = new CustomerMeter(rig, s3, shares, lake);
        Trial trial = new Trial(rig, workload, settings, takeIn.get());
        Step takenIn = meter.read();
        CustomerMeter buildMeter = new CustomerMeter(rig, s3, shares, lake);
        IndexBuild.Result built = (rig.plansIndexesTogether()
                        ? new IndexBuild(trial, both)
                        : new IndexBuild(trial, both, 0))
                .awaitReady();
        Step builds = buildMeter.read();
        Step job = meter.read();
        Window duringJob = Window.since(start);
        boolean outlasted = !stopping.isDone();
        // A run at full size takes long and may not end, so each figure is shown once it is known.
        show(Result.describe("both", job));
        job.store().forEach((part, requests) -> show(part + ": " + requests));
        job.jobs().forEach((kind, cost) -> show(kind + ": " + cost));
        built.indexes()
                .forEach(index -> show(index.path("name").asText() + " locked for " + index.path("lock_ms") + " ms"));

        double lag = trial.get("").at("/follows/lag_seconds").asDouble();
        List<String> away = reads.withNoWorker() ? rig.faults().workers() : List.of();
        if (!away.isEmpty()) {
            rig.faults().kill(away);
        }
        CompletableFuture<Boolean> enough = new CompletableFuture<>();
        Lookups ofKeys = trial.lookups(both.getFirst());
        CompletableFuture<List<Asked>> asking = scheduler.fork(() -> scheduler.map(
                both,
                both.size(),
                kind -> ask(trial, kind, kind == both.getFirst() ? ofKeys : trial.lookups(kind), enough)));
        Window whenReady = trial.idle(times.lookups());
        if (!away.isEmpty()) {
            rig.faults().restart(away);
            showRecovery(trial, ofKeys, whenReady);
        }
        enough.complete(true);
        Window idle = times.idleWindow() ? trial.idle(Duration.ofNanos((long) (duringJob.seconds() * 1e9))) : null;
        stopWriters();
        rig.console().say("The writers have stopped");
        double catchUp = awaitFresh(trial);
        List<Asked> lookups = scheduler.await(asking);
        lookups.forEach(asked -> show(Result.describe(asked)));
        Ingest ingest = trial.ingest();
        Commits commits = new Commits(
                ingest.begun(),
                trial.ledger().size(),
                ingest.retries(),
                outlasted,
                CommitLatency.within(ingest, List.of(duringJob)),
                CommitLatency.within(ingest, List.of(whenReady)),
                idle == null ? null : CommitLatency.within(ingest, List.of(idle)));
        show(Result.describe(commits) + "; the longest "
                + Math.round(commits.duringJobMs().write().max()) + " ms");
        Judge.Verdict answers = judgeAnswers(trial);
        show(Result.describe(answers, List.of()));
        List<JsonNode> verified = verify ? both.stream().map(trial::verify).toList() : List.of();
        Judge.Verdict verdict = trial.judge()
                .verdict(
                        answers.liveRows(),
                        verified.stream()
                                .map(result -> result.required("rows").asLong())
                                .toList());
        return new Result(
                takenIn,
                builds,
                job,
                IndexBuild.longestLockMs(List.of(built)),
                commits,
                source == null ? null : new Source(source.compactions(), source.expiredSnapshots(), lag, catchUp),
                lookups,
                verified,
                verdict,
                trial.summary(verdict).tableAtEnd());
    }

    @Override
    public void close() {
        stopWriters();
        if (source != null) {
            source.close();
        }
    }

    private void show(String line) {
        rig.console().say("%s", line);
    }

    /** The ingest and the lookups go on. */
    private void showRecovery(Trial trial, Lookups ofKeys, Window withNoWorker) {
        for (int part = 0; part <= PARTS_OF_A_RECOVERY; part++) {
            Window window = part == 0 ? withNoWorker : trial.idle(PART_OF_A_RECOVERY);
            Latency keys = ofKeys.latencies().within(window);
            show(String.format(
                    Locale.ROOT,
                    "workers  back for %d s: %s unsettled keys, %s files of debt; %d keys until then, p50 %.0f ms and p99 %.0f ms",
                    part * PART_OF_A_RECOVERY.toSeconds(),
                    trial.get("").path("unsettled_keys"),
                    trial.get("/indexes/" + both.getFirst().indexName()).path("debt_files"),
                    keys.count(),
                    keys.p50(),
                    keys.p99()));
        }
    }

    private Judge.Verdict judgeAnswers(Trial trial) {
        QuestionMix questions = trial.questions();
        try {
            trial.drain(both);
            trial.probe(
                    both.getFirst(),
                    Stream.generate(() -> questions.next(both.getFirst()))
                            .limit(Math.min(MOST_KEYS_PROBED, lake.firstFileCount() / 10))
                            .toList());
            trial.probe(
                    both.getLast(),
                    Stream.generate(() -> questions.postcodeWith(ROWS_OF_A_RARE_POSTCODE))
                            .limit(POSTCODES_PROBED)
                            .toList());
        } catch (TidemarkException e) {
            // The answers so far are still worth judging.
            trial.judge().fault("The checks after ingest failed: " + e);
        }
        return trial.verdict();
    }

    private Supplier<Trial.Opening> prepareToImport() {
        IntFunction<String> writeBatch = lake.sparkBatches(workload);
        return () -> {
            Trial.Opening opening = rig.plansIndexesTogether()
                    ? Trial.importedWhole(rig, workload, settings, lake.folderUris(), indexesOfTheTakeIn(), writeBatch)
                    : Trial.imported(rig, workload, settings, this::listFirstFiles, writeBatch);
            startWriters(opening.ingest(), opening.judge());
            return opening;
        };
    }

    private List<String> listFirstFiles() {
        List<String> folders = lake.folderUris();
        return scheduler.map(folders, PARALLEL_LISTINGS, rig.client()::filesAt).stream()
                .flatMap(List::stream)
                .toList();
    }

    private Supplier<Trial.Opening> prepareToFollow() {
        SourceTable followed = new SourceTable(lake, workload, ImitatedS3.CATALOG, s3.catalogUri());
        followed.commitOnOneThread();
        if (lake.firstFileCount() > MOST_FILES_WITH_DEFAULT_MANIFESTS) {
            followed.mergeManifestsInSmallSteps();
        }
        source = followed;
        s3.restCatalog().ifPresent(catalog -> catalog.show(followed.name(), followed::committed));
        Judge judge = Trial.judgeFor(rig);
        Ledger ledger = new Ledger(SourceTable.FIRST_INSTANT);
        Ingest ingest = new Ingest(scheduler, followed, workload, ledger);
        if (workload.traffic().writers() > 0) {
            CompletableFuture<?> upkeep = scheduler.start(() -> keepUp(followed));
            startWriters(ingest, judge);
            writers.add(() -> scheduler.await(upkeep));
            scheduler.sleep(times.headStart());
        }
        return () -> {
            long start = System.nanoTime();
            Table table = rig.client()
                    .follow("shipments", ImitatedS3.CATALOG, followed.name(), times.retention(), indexesOfTheTakeIn());
            double seconds = Window.since(start).seconds();
            rig.console().say("Began to follow %s in %.1f s", followed.name(), seconds);
            return new Trial.Opening(
                    table,
                    seconds,
                    followed.instants(Collections.min(List.of(times.retention(), times.sourceRetention()))),
                    ledger,
                    ingest,
                    judge);
        };
    }

    private List<IndexDefinition> indexesOfTheTakeIn() {
        return rig.plansIndexesTogether()
                ? both.stream().map(kind -> kind.definition(workload.shape())).toList()
                : List.of();
    }

    private void keepUp(SourceTable followed) {
        long oldUntil = scheduler.nowMillis() + times.headStart().dividedBy(2).toMillis();
        while (!scheduler.awaitDone(stopping, times.upkeep())) {
            long start = System.nanoTime();
            followed.expireBefore(Math.max(
                    oldUntil, scheduler.nowMillis() - times.sourceRetention().toMillis()));
            Duration expiring = scheduler.since(start);
            if (expiring.compareTo(LONG_EXPIRY) > 0) {
                rig.console().say("The source's own expiry held its writers for %d ms", expiring.toMillis());
            }
            followed.compact();
        }
    }

    private void startWriters(Ingest ingest, Judge judge) {
        if (workload.traffic().writers() > 0) {
            ingest.start(judge, workload.traffic()::due);
            writers.add(ingest::stop);
            var unused = scheduler.start(() -> {
                if (!scheduler.awaitDone(stopping, times.mostIngest())) {
                    stopping.complete(true);
                    ingest.stop();
                }
            });
        }
    }

    private void stopWriters() {
        stopping.complete(true);
        while (!writers.isEmpty()) {
            writers.remove().run();
        }
    }

    private Asked ask(Trial trial, IndexKind kind, Lookups lookups, CompletableFuture<?> enough) {
        long start = System.nanoTime();
        askOnce(trial, lookups, kind);
        double firstMs = Window.since(start).seconds() * 1000;
        for (int i = 1; i < COLD_LOOKUPS && !enough.isDone(); i++) {
            askOnce(trial, lookups, kind);
        }
        Window cold = Window.since(start);
        Runnable stop = lookups.start(
                scheduler,
                reads.rate() * (kind == both.getFirst() ? KEYS_PER_SECOND : POSTCODES_PER_SECOND),
                () -> trial.questions().next(kind),
                trial.questions());
        scheduler.await(enough);
        stop.run();
        return new Asked(
                kind,
                firstMs,
                lookups.latencies().within(cold),
                lookups.latencies().within(Window.since(cold.toNanos())),
                lookups.totals());
    }

    /** A follower refuses fresh reads while it is far behind. Returns the seconds until it answers one. */
    private double awaitFresh(Trial trial) {
        long start = System.nanoTime();
        while (true) {
            try {
                trial.lookups(both.getFirst()).ask(trial.questions().uniformKey(), OptionalLong.empty(), start);
                return Window.since(start).seconds();
            } catch (TidemarkException e) {
                if (e.code() != ErrorCode.UNAVAILABLE || scheduler.since(start).compareTo(PATIENCE) > 0) {
                    throw e;
                }
            }
        }
    }

    private static void askOnce(Trial trial, Lookups lookups, IndexKind kind) {
        try {
            lookups.ask(trial.questions().next(kind), OptionalLong.empty(), System.nanoTime());
        } catch (TidemarkException e) {
            trial.judge().lookupFailed(e);
        }
    }
}
