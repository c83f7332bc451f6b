package io.tidemark.engine.job;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a term knows of lost files. A followed table may explain why a task could not read one, before its job takes that for damage. */
public final class LostFiles {
    private volatile @Nullable Consumer<String> explainer;
    private final AtomicLong revivals = new AtomicLong();
    private final Set<String> suspects = ConcurrentHashMap.newKeySet();

    /** Somebody has failed to read this object, so a repair looks at it even if its size and ETag are as they were. */
    public void noteSuspect(String location) {
        suspects.add(location);
    }

    /** The caller takes out those that it has cleared. */
    public Set<String> suspects() {
        return suspects;
    }

    /** Dead rows may come back, since the record of their deletes has been given up. */
    public void noteRevival() {
        revivals.incrementAndGet();
    }

    public long revivals() {
        return revivals.get();
    }

    /** The explainer returns once the state no longer retains a file that its owner has rightly deleted. */
    public void explainWith(Consumer<String> follower) {
        explainer = follower;
    }

    /** Does nothing for an own table. */
    public void explain(String location) {
        if (explainer instanceof Consumer<String> follower) {
            follower.accept(location);
        }
    }

    /** The same outcome, but damage only once it has been explained, and {@code unavailable} if it cannot be yet. */
    <R> CompletableFuture<R> explained(CompletableFuture<R> outcome, Scheduler scheduler) {
        Consumer<String> follower = explainer;
        return follower == null
                ? outcome
                : outcome.exceptionallyCompose(failure -> {
                    if (!(failure.getCause() instanceof DamagedObjectException damage)) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    return scheduler.<R>fork(() -> {
                        try {
                            follower.accept(damage.location());
                        } catch (TidemarkException unknown) {
                            throw ErrorCode.UNAVAILABLE.error(
                                    damage.getMessage() + ". " + unknown.getMessage(), unknown);
                        }
                        throw damage;
                    });
                });
    }
}
