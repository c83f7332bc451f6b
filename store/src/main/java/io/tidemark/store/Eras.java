package io.tidemark.store;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a restore from a restart. The bytes are the same, but a restore has put each object there anew, and the store says so.
 *
 * <pre>
 * layout/eras/N             = envelope("TMER", 1, json({"era": {"id", "firstInstant"}, "canary": name, "arrival": text}))
 * layout/canaries/N-RANDOM  = envelope("TMCA", 1, nothing)
 * </pre>
 *
 * Each start of a server replaces both. So even a restore that copies only what differs must put the backup's canary back.
 */
public final class Eras {
    private static final Logger LOG = LoggerFactory.getLogger(Eras.class);
    private static final String RECORDS = LayoutDescriptor.FOLDER + "eras/";
    private static final String CANARIES = LayoutDescriptor.FOLDER + "canaries/";

    /** The year 2200. Instants must have at most 16 digits, and be exact as doubles. */
    private static final long LATEST_MILLIS = 7_258_118_400_000L;

    /** Decades of a busy table's instants. */
    private static final long WIDE_GAP = 1L << 36;

    record Entry(Era era, String canary, String arrival) {}

    private record Latest(List<ObjectInfo> listed, Optional<Entry> entry) {}

    private final ObjectStore store;
    private final Scheduler scheduler;
    private final NumberedRecords<Entry> records;

    public Eras(ObjectStore store, Scheduler scheduler) {
        this.store = store;
        this.scheduler = scheduler;
        this.records = new NumberedRecords<>(store, RECORDS, new Envelope("TMER", 1), Entry.class);
    }

    /** For a server that starts. It begins an era if the store was restored or copied since the last one started. */
    public Era join() {
        return join(() -> false);
    }

    /**
     * As {@link #join()}. A backup of release 0.4.0 has no era, so only a server that remembers one can tell its restore from
     * an upgrade.
     */
    public Era join(BooleanSupplier remembersAnEra) {
        return settle(false, remembersAnEra);
    }

    /** For a store that went back in a way that it does not show, such as by a snapshot of its disk. */
    public Era begin() {
        return settle(true, () -> true);
    }

    private Era settle(boolean declared, BooleanSupplier remembersAnEra) {
        Latest latest = latest();
        List<ObjectInfo> listed = latest.listed();
        Optional<Entry> last = latest.entry();
        if (!declared && last.filter(this::isUntouched).isPresent()) {
            try {
                return append(listed, last.get().era());
            } catch (TidemarkException e) {
                // A full store must still start, so that it can be cleaned.
                LOG.warn("The store's canary cannot be renewed now. {}", e.getMessage());
                return last.get().era();
            }
        }
        long firstInstant = listed.isEmpty() && !remembersAnEra.getAsBoolean()
                ? 0
                : instantAbove(last.map(entry -> entry.era().firstInstant()).orElse(0L));
        Era begun = new Era(scheduler.uniqueName(), firstInstant);
        Era settled = append(listed, begun);
        if (!settled.equals(begun)) {
            return declared ? begin() : settled;
        }
        if (firstInstant > 0) {
            LOG.info("The store was restored or copied. Its tables go on from instant {}", firstInstant);
        }
        return begun;
    }

    private boolean isUntouched(Entry entry) {
        return store.arrivalOf(entry.canary()).equals(Optional.of(entry.arrival()));
    }

    /** The clock's microseconds, which outrun any table. So they also pass an era that the backup never knew. */
    private long instantAbove(long earlier) {
        long micros = Math.min(scheduler.nowMillis(), LATEST_MILLIS) * 1000;
        return micros > earlier ? micros : earlier + scheduler.random().nextLong(WIDE_GAP, 2 * WIDE_GAP);
    }

    /** Returns the era that is recorded afterwards, which is another's if that came first. */
    private Era append(List<ObjectInfo> listed, Era era) {
        String canary = CANARIES + NumberedRecords.digits(records.numberOf(listed) + 1) + "-" + scheduler.uniqueName();
        store.put(canary, new Envelope("TMCA", 1).seal(new byte[0]));
        store.arrivalOf(canary).ifPresent(arrival -> records.append(listed, new Entry(era, canary, arrival)));
        Latest latest = latest();
        List<ObjectInfo> now = latest.listed();
        if (records.numberOf(now) <= records.numberOf(listed)) {
            throw new MissingObjectException(store.uriOf(canary));
        }
        Optional<Entry> newest = latest.entry();
        newest.ifPresent(entry -> tidy(now, entry));
        return newest.map(Entry::era).orElseGet(this::join);
    }

    /** Spares the canaries of later numbers, whose records may be on their way. */
    private void tidy(List<ObjectInfo> listed, Entry newest) {
        String later = CANARIES + NumberedRecords.digits(records.numberOf(listed) + 1);
        store.delete(listed.stream().skip(1).map(ObjectInfo::location).toList());
        store.delete(store.list(CANARIES, Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .filter(canary -> canary.compareTo(later) < 0 && !canary.equals(newest.canary()))
                .toList());
    }

    /** A slow server can write a number again once that has been tidied away, so a record counts only if none came after it. */
    private Latest latest() {
        for (List<ObjectInfo> listed = records.list(); ; ) {
            Optional<Entry> entry = newestOf(listed);
            List<ObjectInfo> again = records.list();
            if (records.numberOf(again) == records.numberOf(listed)) {
                return new Latest(listed, entry);
            }
            listed = again;
        }
    }

    /** Empty too if it is damaged, or was replaced just now. Beginning an era is always safe. */
    private Optional<Entry> newestOf(List<ObjectInfo> listed) {
        try {
            return listed.stream().findFirst().map(records::read);
        } catch (DamagedObjectException unreadable) {
            return Optional.empty();
        }
    }
}
