package io.tidemark.timeline.log;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.core.Envelope;
import io.tidemark.core.Scheduler;
import io.tidemark.core.Since;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.state.SourceName;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * When each table next needs a server, so that servers need not hold the others. The name {@code catalog/@agenda/DUE-RANK-TABLE}
 * is the whole entry. An entry is deleted only once its table has one of a higher rank, so no crash leaves a table with none.
 * That of a followed table that rests ends in {@code @MARK}, and its object holds the source's name.
 */
public final class WakeSchedule {
    private static final String FOLDER = "catalog/@agenda/";
    private static final String CALLS = "catalog/@called/";
    private static final int PARALLEL_ENTRIES = 16;

    private static final StoredForm<Source> SOURCE = new StoredForm<>(new Envelope("TMAS", 1), Source.class);

    /** @param version the one of its metadata that has the entry's mark, so that a server which starts need not read that */
    public record Source(
            String catalog,
            String table,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean delta,
            @Since(VERSION_LEVEL) @Nullable String version) {
        public static final int VERSION_LEVEL = 7;

        public Source(SourceName name, @Nullable String version) {
            this(name.catalog(), name.table(), name.delta(), version);
        }

        public SourceName name() {
            return new SourceName(catalog, table, delta);
        }
    }

    /**
     * @param rank grows with the table's instant
     * @param sourceMark the table also needs a server once its source has another mark
     */
    public record Entry(
            long dueMillis,
            long rank,
            String tableId,
            @Nullable String sourceMark) {
        public Entry(long dueMillis, long rank, String tableId) {
            this(dueMillis, rank, tableId, null);
        }

        public boolean isAwake() {
            return dueMillis == 0;
        }

        /** For a table that has a sequencer, or is about to. */
        public static Entry awake(long rank, String tableId) {
            return new Entry(0, rank, tableId);
        }
    }

    private final ObjectStore store;

    public WakeSchedule(ObjectStore store) {
        this.store = store;
    }

    public void add(Entry entry) {
        store.putIfAbsent(location(entry), new Envelope("TMAG", 1).seal(new byte[0]));
    }

    /**
     * For a table that is about to be woken. Rivals put the same name, which one that stalls may have locked. An entry that is due
     * now has a name of its own, and also keeps the table from being left alone.
     */
    public void addAwake(long rank, String tableId, Scheduler scheduler) {
        AtomicBoolean first = new AtomicBoolean(true);
        new RequestRepeater(scheduler, new CompletableFuture<>()).firstAnswer(RequestRepeater.OVERDUE, () -> {
            add(first.getAndSet(false) ? Entry.awake(rank, tableId) : new Entry(scheduler.nowMillis(), rank, tableId));
            return Optional.of(true);
        });
    }

    public void add(Entry marked, Source source) {
        store.putIfAbsent(location(marked), SOURCE.encode(source));
    }

    public Source sourceOf(Entry marked) {
        return SOURCE.decode(store.get(location(marked)), location(marked));
    }

    /** The entries of each table's highest rank, earliest first. It deletes the others. */
    public List<Entry> current() {
        List<Entry> all = listed();
        Map<String, Long> highest = all.stream().collect(Collectors.toMap(Entry::tableId, Entry::rank, Math::max));
        Map<Boolean, List<Entry>> byUse = all.stream()
                .collect(Collectors.groupingBy(entry -> entry.rank() == highest.getOrDefault(entry.tableId(), 0L)));
        delete(byUse.getOrDefault(false, List.of()));
        return byUse.getOrDefault(true, List.of()).stream()
                .sorted(Comparator.comparingLong(Entry::dueMillis))
                .toList();
    }

    /** An object that is named after the occasion then tells every server that this has been done. */
    public void makeAllDueOnce(String occasion, Scheduler scheduler) {
        if (store.stat(CALLS + occasion).isPresent()) {
            return;
        }
        long now = scheduler.nowMillis();
        List<Entry> later =
                current().stream().filter(entry -> entry.dueMillis() > now).toList();
        scheduler.map(later, PARALLEL_ENTRIES, entry -> {
            add(new Entry(now, entry.rank(), entry.tableId()));
            return entry;
        });
        store.putIfAbsent(CALLS + occasion, new byte[0]);
    }

    /** For a table that will never need a server again. */
    public void forget(String tableId) {
        delete(listed().stream()
                .filter(entry -> entry.tableId().equals(tableId))
                .toList());
    }

    private List<Entry> listed() {
        return store.list(FOLDER, Integer.MAX_VALUE).stream()
                .map(object -> parse(object.location().substring(FOLDER.length())))
                .toList();
    }

    private static Entry parse(String name) {
        String[] halves = name.split("@", 2);
        String[] words = halves[0].split("-", 3);
        return new Entry(
                Long.parseLong(words[0]), Long.parseLong(words[1]), words[2], halves.length > 1 ? halves[1] : null);
    }

    private void delete(List<Entry> entries) {
        if (!entries.isEmpty()) {
            store.delete(entries.stream().map(WakeSchedule::location).toList());
        }
    }

    private static String location(Entry entry) {
        return String.format(
                        Locale.ROOT,
                        "%s%013d-%d-%s",
                        FOLDER,
                        Math.max(0, entry.dueMillis()),
                        entry.rank(),
                        entry.tableId())
                + (entry.sourceMark() == null ? "" : "@" + entry.sourceMark());
    }
}
