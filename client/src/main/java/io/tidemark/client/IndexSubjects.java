package io.tidemark.client;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** What a call about an index must find unchanged before it tries again. */
final class IndexSubjects {
    /** For the commits that come between reading the instant and reading the events. */
    private static final int SPARE_EVENTS = 1000;

    private IndexSubjects() {}

    /** No index of these names has been dropped, which may have been the one that an earlier attempt made. */
    static LastSeen.Subject notDropped(Table table, List<String> names) {
        return (first, now) -> {
            if (now == first) {
                return;
            }
            List<TimelineEvent> events = table.timeline(Math.toIntExact(now - first + SPARE_EVENTS));
            boolean unseen = !events.isEmpty() && events.get(0).instant() > first + 1;
            for (String name : names) {
                boolean dropped = events.stream()
                        .anyMatch(event -> event.instant() > first
                                && event.kind().equals("drop_index")
                                && name.equals(event.detail()));
                if ((dropped || unseen)
                        && table.indexes().stream()
                                .noneMatch(index -> index.name().equals(name))) {
                    throw new LastSeen.Overtaken("an index '" + name + "' may have been dropped meanwhile");
                }
            }
        };
    }

    static LastSeen.Subject same(Index index) {
        AtomicReference<IndexStatus> first = new AtomicReference<>();
        return (firstInstant, instant) -> requireSame(index, first);
    }

    static LastSeen.Subject sameLimit(Index index, @Nullable Long wanted) {
        AtomicReference<IndexStatus> first = new AtomicReference<>();
        return (firstInstant, instant) -> {
            Long limit = requireSame(index, first).maxRowsPerSecond();
            if (!Objects.equals(limit, wanted)
                    && !Objects.equals(
                            limit, Objects.requireNonNull(first.get()).maxRowsPerSecond())) {
                throw new LastSeen.Overtaken("the index was given another limit meanwhile");
            }
        };
    }

    private static IndexStatus requireSame(Index index, AtomicReference<IndexStatus> first) {
        IndexStatus now = index.status();
        first.compareAndSet(null, now);
        if (now.planInstant() != Objects.requireNonNull(first.get()).planInstant()) {
            throw new LastSeen.Overtaken("index '" + now.name() + "' was dropped and made again meanwhile");
        }
        return now;
    }
}
