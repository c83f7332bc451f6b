package io.tidemark.interop.covered;

import io.tidemark.bench.measure.Latency;
import io.tidemark.bench.measure.Samples;
import io.tidemark.bench.measure.Window;
import io.tidemark.bench.traffic.OpenLoop;
import io.tidemark.client.Index;
import io.tidemark.client.Match;
import io.tidemark.client.Read;
import io.tidemark.client.ReadStats;
import io.tidemark.client.Rows;
import io.tidemark.core.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Times open-loop lookups through the Java client, and keeps every answer to be judged when ingest has stopped. */
final class Asker {
    private static final Duration MAX_LAG = Duration.ofSeconds(2);
    private static final Duration OLDEST = Duration.ofSeconds(40);

    /** Which version a lookup asks for. */
    enum Reading {
        LATEST,
        /** One that it names, of the last 40 seconds. */
        OLDER,
        /** One that is at most two seconds behind a followed table's source. */
        LAGGING
    }

    /** {@code dataReads} and {@code filesScanned} are totals. */
    record Figures(Latency ms, long meanRows, double meanIndexReads, long dataReads, long filesScanned) {}

    private record Answer(Subject subject, int leastBatch, int mostBatch, long version, Digest rows, ReadStats stats) {}

    private final Target target;
    private final Feed feed;
    private final Scheduler scheduler;
    private final Queue<Answer> answers = new ConcurrentLinkedQueue<>();
    private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();

    Asker(Target target, Feed feed, Scheduler scheduler) {
        this.target = target;
        this.feed = feed;
        this.scheduler = scheduler;
    }

    Figures run(
            Index index,
            Function<RandomGenerator, Subject> subjects,
            Reading reading,
            double perSecond,
            Duration length) {
        Samples times = new Samples();
        Queue<Answer> given = new ConcurrentLinkedQueue<>();
        long startNanos = System.nanoTime();
        OpenLoop loop = new OpenLoop(
                scheduler,
                number -> Duration.ofNanos((long) (number * 1e9 / perSecond)),
                (_, due) -> given.add(ask(index, subjects.apply(ThreadLocalRandom.current()), reading, times, due)),
                failures::add);
        scheduler.sleep(length);
        loop.stop();
        answers.addAll(given);
        return new Figures(
                times.within(Window.since(startNanos)),
                Math.round(given.stream()
                        .mapToLong(one -> one.rows.rows())
                        .average()
                        .orElse(0)),
                given.stream()
                        .mapToLong(one -> one.stats.indexReads())
                        .average()
                        .orElse(0),
                given.stream().mapToLong(one -> one.stats.dataReads()).sum(),
                given.stream().mapToLong(one -> one.stats.filesScanned()).sum());
    }

    int answers() {
        return answers.size();
    }

    List<String> faults() {
        return Stream.concat(
                        failures.stream().map(failure -> "A lookup failed: " + failure),
                        answers.stream().flatMap(this::faultsOf))
                .toList();
    }

    private Answer ask(Index index, Subject subject, Reading reading, Samples times, long dueNanos) {
        int least = feed.lastBatch(
                switch (reading) {
                    case LATEST -> Duration.ZERO;
                    case OLDER ->
                        Duration.ofNanos(ThreadLocalRandom.current().nextLong(MAX_LAG.toNanos(), OLDEST.toNanos()));
                    case LAGGING -> MAX_LAG;
                });
        Read read = switch (reading) {
            case LATEST -> Read.latest();
            case OLDER -> target.at(feed.versionOf(least));
            case LAGGING -> Read.latest().maxLag(MAX_LAG);
        };
        try (Rows reply = index.lookup(Match.equalTo(subject.value()), read.columns(Digest.COLUMNS))) {
            List<Object[]> rows = reply.toList();
            times.add(dueNanos);
            return new Answer(
                    subject,
                    least,
                    reading == Reading.OLDER ? least : Integer.MAX_VALUE,
                    target.versionOf(reply),
                    rows.stream().map(Digest::of).reduce(Digest.EMPTY, Digest::plus),
                    reply.stats());
        }
    }

    private Stream<String> faultsOf(Answer answer) {
        int batch = feed.batchOf(answer.version);
        Digest right = answer.subject.after(batch);
        return batch >= answer.leastBatch && batch <= answer.mostBatch && right.equals(answer.rows)
                ? Stream.empty()
                : Stream.of(answer.subject.value() + " has " + right + " after batch " + batch + ", but got " + answer);
    }
}
