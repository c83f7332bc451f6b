package io.tidemark.connector;

import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Remembers tables' indexes, so that a query which none can help hardly waits. An old answer can only cost time. */
final class KnownIndexes {
    private static final Duration FRESH_FOR = Duration.ofSeconds(1);
    private static final Duration WAIT_FOR_NEWS = Duration.ofMillis(25);
    private static final int MOST_TABLES = 10_000;

    private record Question(long askedNanos, CompletableFuture<Indexes> answer, CompletableFuture<Indexes> inTime) {}

    private final Map<Source, Question> questions = Caffeine.newBuilder()
            .maximumSize(MOST_TABLES)
            .<Source, Question>build()
            .asMap();
    private final Function<Source, CompletableFuture<Indexes>> ask;
    private final Duration firstWait;
    private final LongSupplier nanoTime;

    /** @param ask never fails */
    KnownIndexes(Function<Source, CompletableFuture<Indexes>> ask, Duration firstWait, LongSupplier nanoTime) {
        this.ask = ask;
        this.firstWait = firstWait;
        this.nanoTime = nanoTime;
    }

    CompletableFuture<Indexes> of(Source source) {
        return questions.compute(source, this::current).inTime;
    }

    private Question current(Source source, @Nullable Question last) {
        long now = nanoTime.getAsLong();
        if (last != null && (!last.answer.isDone() || now - last.askedNanos < FRESH_FOR.toNanos())) {
            return last.answer.isDone() ? new Question(last.askedNanos, last.answer, last.answer) : last;
        }
        Indexes meanwhile = last == null ? new Indexes(List.of(), "Tidemark has not answered yet") : last.answer.join();
        Duration wait = last == null ? firstWait : WAIT_FOR_NEWS;
        CompletableFuture<Indexes> answer = ask.apply(source);
        return new Question(
                now, answer, answer.copy().completeOnTimeout(meanwhile, wait.toNanos(), TimeUnit.NANOSECONDS));
    }
}
