package io.tidemark.store.health;

import io.tidemark.core.Scheduler;
import io.tidemark.store.gate.TimeInLine;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The requests of one kind to one store that began after the last one that went well. */
final class Outstanding {
    static final Duration LATE = Duration.ofSeconds(1);

    /** Longer than a store's hiccup, and than a takeover. */
    private static final Duration LASTING = Duration.ofMillis(2500);

    private static final Duration HOPELESS = Duration.ofSeconds(10);
    private static final int MOST_KEPT = 64;
    private static final int LATE_ANSWERS_REMEMBERED = 5;

    /** A node that a balancer has taken out gets no requests that could show an improvement. */
    private static final Duration LATE_ANSWERS_LAST = Duration.ofSeconds(30);

    /** One request. Its times are scaled down by its size. */
    final class Request {
        private final long startNanos = scheduler.nanoTime();
        final TimeInLine inLine = new TimeInLine();
        private final double scale;
        private @Nullable String failure;
        private boolean answered;

        private Request(double scale) {
            this.scale = scale;
        }

        Duration age() {
            long now = scheduler.nanoTime();
            return Duration.ofNanos((long) ((now - startNanos - inLine.nanos(now)) / scale));
        }

        private boolean bad() {
            return failure != null || age().compareTo(LATE) >= 0;
        }
    }

    /**
     * @param failing nothing gets through, not even slowly
     * @param usual how long the last answers took, or zero
     */
    record Trouble(String problem, boolean failing, Duration usual) {
        Trouble(String problem) {
            this(problem, true, Duration.ZERO);
        }
    }

    private final Scheduler scheduler;
    private final Deque<Request> requests = new ArrayDeque<>();
    private final Deque<Duration> lateAnswers = new ArrayDeque<>();
    private long lateAnswerNanos;

    Outstanding(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    synchronized Request begin(double scale) {
        Request request = new Request(scale);
        if (requests.size() < MOST_KEPT) {
            requests.add(request);
        }
        return request;
    }

    synchronized void failed(Request request, String message) {
        request.failure = message;
    }

    /** For one that ended for a reason of this process's own. */
    synchronized void withdraw(Request request) {
        requests.remove(request);
    }

    synchronized void answered(Request request) {
        request.answered = true;
        if (!request.bad()) {
            requests.removeIf(earlier -> earlier.startNanos - request.startNanos <= 0);
            lateAnswers.clear();
        } else {
            lateAnswerNanos = scheduler.nanoTime();
            lateAnswers.add(request.age());
            if (lateAnswers.size() > LATE_ANSWERS_REMEMBERED) {
                lateAnswers.remove();
            }
        }
    }

    synchronized void forget() {
        requests.clear();
        lateAnswers.clear();
    }

    synchronized boolean anyBad() {
        return requests.stream().anyMatch(Request::bad);
    }

    synchronized boolean failsOrIsSilent() {
        return requests.stream().noneMatch(request -> request.answered)
                && requests.stream()
                        .anyMatch(request ->
                                request.failure != null || request.age().compareTo(LASTING) >= 0);
    }

    synchronized Optional<Trouble> lastingTrouble() {
        List<Request> bad = requests.stream().filter(Request::bad).toList();
        if (bad.size() < 2 || scheduler.since(bad.get(0).startNanos).compareTo(LASTING) < 0) {
            return Optional.empty();
        }
        Optional<String> failure = bad.stream()
                .map(request -> request.failure)
                .filter(Objects::nonNull)
                .reduce((first, last) -> last);
        boolean failing = bad.stream().noneMatch(request -> request.answered)
                && (failure.isPresent() || bad.get(0).age().compareTo(HOPELESS) >= 0);
        Duration usual = lateAnswers.size() < LATE_ANSWERS_REMEMBERED
                        || scheduler.since(lateAnswerNanos).compareTo(LATE_ANSWERS_LAST) > 0
                ? Duration.ZERO
                : lateAnswers.stream().sorted().toList().get(LATE_ANSWERS_REMEMBERED / 2);
        String slowness =
                usual.isZero() ? "Its requests take seconds" : "Its requests take " + usual.toMillis() + " ms";
        return Optional.of(new Trouble(failure.orElse(slowness), failing, usual));
    }
}
