package io.tidemark.format.tail;

import io.tidemark.core.Scheduler;
import io.tidemark.core.SharedRuns;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.key.HashFilter;
import io.tidemark.format.run.Search;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Searches a table's tail that the server has no room for, by a pass over the stored hashes. One pass runs at a time, and serves all
 * who are waiting, so more readers do not bring more work.
 */
public final class StoredTail {
    private static final int PARALLEL_READS = 32;
    private static final int MOST_HASHES_AT_ONCE = 1 << 20;

    private static final class Question {
        final Set<PartKeys> parts;
        final List<TailHit> hits;
        volatile @Nullable TidemarkException failure;
        volatile boolean withdrawn;
        final CompletableFuture<Boolean> answered = new CompletableFuture<>();

        Question(Set<PartKeys> parts, List<TailHit> hits) {
            this.parts = parts;
            this.hits = hits;
        }

        boolean needs(PartKeys part) {
            return failure == null && !withdrawn && parts.contains(part);
        }
    }

    private record Sought(long hash, Question question, TailHit hit) {}

    private final KeySetReader keySets;
    private final Scheduler scheduler;
    private final Queue<Question> asked = new ConcurrentLinkedQueue<>();
    private final SharedRuns<Boolean> passes;

    public StoredTail(KeySetReader keySets, Scheduler scheduler) {
        this.keySets = keySets;
        this.scheduler = scheduler;
        this.passes = new SharedRuns<>(scheduler, this::answerAll);
    }

    /** A search of these parts, which are those up to an instant. */
    public TailSearch search(List<PartKeys> parts, long through) {
        Set<PartKeys> searched = new LinkedHashSet<>(parts);
        return new TailSearch(TailIndex.EMPTY, hits -> findCandidates(searched, hits), through, keySets, scheduler);
    }

    private void findCandidates(Set<PartKeys> parts, List<TailHit> hits) {
        scheduler.stepAside();
        Question question = new Question(parts, hits);
        asked.add(question);
        try {
            var unused = passes.next();
            scheduler.awaitWhileWanted(question.answered);
        } finally {
            question.withdrawn = true;
        }
        TidemarkException failure = question.failure;
        if (failure != null) {
            throw failure;
        }
    }

    private boolean answerAll() {
        List<Question> questions = new ArrayList<>();
        for (Question question = asked.poll(); question != null; question = asked.poll()) {
            questions.add(question);
        }
        try {
            pass(questions);
            questions.forEach(question -> question.answered.complete(true));
        } catch (RuntimeException | Error e) {
            questions.forEach(question -> question.answered.completeExceptionally(e));
        }
        return true;
    }

    private void pass(List<Question> questions) {
        List<Sought> byHash = new ArrayList<>();
        for (Question question : questions) {
            for (TailHit hit : question.hits) {
                byHash.add(new Sought(hit.hash, question, hit));
            }
        }
        byHash.sort(Comparator.comparingLong(Sought::hash));
        HashFilter filter = TailSegment.newFilter(byHash.size());
        byHash.forEach(sought -> filter.add(TailSegment.keptBits(sought.hash)));
        List<PartKeys> parts = questions.stream()
                .flatMap(question -> question.parts.stream())
                .distinct()
                .toList();
        int largest = parts.stream().mapToInt(part -> part.keys().count()).reduce(1, Math::max);
        scheduler.map(parts, Math.min(1 + MOST_HASHES_AT_ONCE / largest, PARALLEL_READS), part -> {
            long[] hashes = hashesOf(part, questions);
            for (int position = 0; position < hashes.length; position++) {
                if (filter.mayContain(TailSegment.keptBits(hashes[position]))) {
                    for (Sought sought : withHash(byHash, hashes[position])) {
                        if (sought.question.needs(part)) {
                            sought.hit.consider(new TailEntry(part, position));
                        }
                    }
                }
            }
            return true;
        });
    }

    private static List<Sought> withHash(List<Sought> byHash, long hash) {
        int from = Search.first(0, byHash.size(), i -> byHash.get(i).hash >= hash);
        return byHash.subList(from, Search.first(0, byHash.size(), i -> byHash.get(i).hash > hash));
    }

    /** Cleanup may have taken a key set of one reader's old state, which must not fail the others. */
    private long[] hashesOf(PartKeys part, List<Question> questions) {
        List<Question> needing =
                questions.stream().filter(question -> question.needs(part)).toList();
        try {
            return needing.isEmpty() ? new long[0] : keySets.hashes(part.keys());
        } catch (TidemarkException e) {
            needing.forEach(question -> question.failure = e);
            return new long[0];
        }
    }
}
