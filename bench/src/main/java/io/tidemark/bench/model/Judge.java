package io.tidemark.bench.model;

import io.tidemark.bench.workload.Workload;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Collects answers during a run and judges them afterwards. Only then is the instant of every commit known, and the
 * checking takes no CPU from what is being measured.
 */
public final class Judge {
    private static final int FAULTS_SHOWN = 10;

    /**
     * @param liveRows in the table after the last commit
     * @param failedLookups those of the faults that were an error, and so no wrong answer
     */
    public record Verdict(
            long answers, long rows, long liveRows, long faults, long failedLookups, List<String> firstFaults) {}

    private final Queue<Claim> answers = new ConcurrentLinkedQueue<>();
    private final List<String> firstFaults = new ArrayList<>();
    private final Consumer<String> log;
    private long faults;
    private long failedLookups;

    /** @param log hears of every fault when it is found, since the verdict lists only the first */
    public Judge(Consumer<String> log) {
        this.log = log;
    }

    public void submit(Claim answer) {
        answers.add(answer);
    }

    /** Records something that is wrong whatever the table holds. */
    public synchronized void fault(String description) {
        log.accept(description);
        if (faults++ - failedLookups < FAULTS_SHOWN) {
            firstFaults.add(description);
        }
    }

    /** These are counted and shown apart, so that they cannot hide a wrong answer. */
    public synchronized void lookupFailed(Throwable failure) {
        String description = "A lookup failed: " + failure;
        log.accept(description);
        faults++;
        if (failedLookups++ < FAULTS_SHOWN) {
            firstFaults.add(description);
        }
    }

    /** Call once, when every commit has its outcome. */
    public Verdict judge(Workload workload, Ledger ledger, List<Long> finalRowCounts) {
        Deque<Ledger.Entry> commits = ledger.entries().stream()
                .sorted(Comparator.comparingLong(Ledger.Entry::instant))
                .collect(Collectors.toCollection(ArrayDeque::new));
        if (commits.stream().mapToLong(Ledger.Entry::instant).distinct().count() < commits.size()) {
            fault("Two commits were acknowledged with the same instant");
        }
        TableModel model = new TableModel(workload);
        answers.stream()
                .collect(Collectors.groupingBy(Claim::instant, TreeMap::new, Collectors.toList()))
                .forEach((instant, atInstant) -> {
                    while (!commits.isEmpty() && commits.getFirst().instant() <= instant) {
                        model.apply(commits.removeFirst().batch());
                    }
                    atInstant.parallelStream()
                            .forEach(answer -> answer.fault(model).ifPresent(this::fault));
                });
        commits.forEach(commit -> model.apply(commit.batch()));
        return verdict(model.liveRows(), finalRowCounts);
    }

    /** For full scans that came after {@link #judge}. */
    public synchronized Verdict verdict(long liveRows, List<Long> finalRowCounts) {
        finalRowCounts.stream()
                .filter(count -> count != liveRows)
                .forEach(count -> fault("A scan found " + count + " rows, but " + liveRows + " are live"));
        long rows = answers.stream().mapToLong(Claim::rows).sum();
        return new Verdict(answers.size(), rows, liveRows, faults, failedLookups, List.copyOf(firstFaults));
    }
}
