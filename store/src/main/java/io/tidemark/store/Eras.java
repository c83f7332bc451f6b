package io.tidemark.store;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.Restarts.Restart;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a store that went back from using instants again. No node can always see that, so every start with no running peer
 * skips instants to the clock. A restore that does show also begins an era, which voids the servers' notes of slots.
 *
 * <pre>
 * layout/eras/N             = envelope("TMER", 1, json({"era": {"id", "firstInstant"}, "canary": name, "arrival": text}))
 * layout/canaries/N-RANDOM-SIGN... = envelope("TMCA", 1, millis:i64le atAStart:u8)
 * DIR/known-canary          = utf8(hex(the store's claim) "\n" canary "\n" firstInstant "\n" era)     on a server's own disk
 * </pre>
 *
 * A server replaces both as it starts and stops, and while tables change. So even a restore that copies only what differs must put
 * the backup's canary back. That gives it a new arrival.
 * A replica or a snapshot keeps the canary's arrival. It shows by the signs of its place, or to a server that knows a later canary.
 */
public final class Eras {
    private static final Logger LOG = LoggerFactory.getLogger(Eras.class);
    private static final String RECORDS = LayoutDescriptor.FOLDER + "eras/";
    private static final String NOTE = "known-canary";
    private static final String CANARIES = LayoutDescriptor.FOLDER + "canaries/";

    private static final Pattern NOTED = Pattern.compile("(" + CANARIES + "([0-9]{10})-.*)\n([0-9]{1,18})(?:\n(.*))?");
    private static final Envelope CANARY = new Envelope("TMCA", 1);
    private static final int CANARY_BYTES = Long.BYTES + 1;

    /** The year 2200. Instants must have at most 16 digits, and be exact as doubles. */
    private static final long LATEST_MILLIS = 7_258_118_400_000L;

    /** Decades of a busy table's instants. */
    private static final long WIDE_GAP = 1L << 36;

    /** Of a setback, from outside the store. */
    private enum Evidence {
        NONE,
        REMEMBERED,
        DECLARED
    }

    record Entry(Era era, String canary, String arrival) {}

    /** When a canary was written, and whether by a server that had yet to serve. */
    private record Stamp(long millis, boolean atAStart) {}

    private record Latest(List<ObjectInfo> listed, Optional<Entry> entry) {}

    private final ObjectStore store;
    private final Scheduler scheduler;
    private final BooleanSupplier hasPeers;
    private final NumberedRecords<Entry> records;
    private volatile Consumer<String> keepNote = note -> {};
    /** The newest canary that this server has seen, as in its note. */
    private volatile String known = "";

    /** What this server goes by, which a full store may not have taken. */
    private volatile Era own = new Era("", 0);

    private volatile boolean oldVersionsPileUp;
    private long progressAtLastLook;
    private long progressBeforeCanary;

    public Eras(ObjectStore store, Scheduler scheduler) {
        this(store, scheduler, () -> false);
    }

    /** @param hasPeers whether a running server has proved that it uses this very store */
    public Eras(ObjectStore store, Scheduler scheduler, BooleanSupplier hasPeers) {
        this.hasPeers = hasPeers;
        this.store = store;
        this.scheduler = scheduler;
        this.records = new NumberedRecords<>(store, RECORDS, new Envelope("TMER", 1), Entry.class);
    }

    /** For a server that starts. It begins an era if the store was restored or copied since the last one started. */
    public Era join() {
        return joined(settle(Evidence.NONE));
    }

    /** @param dir the server's own folder, which may be empty or broken */
    public Era join(Path dir) {
        ObjectStore disk = new FolderStore(dir);
        String cluster = headOfNotes();
        boolean wentBack = noteOn(disk, cluster)
                .filter(note -> hasGoneBackFrom(note, latest()))
                .isPresent();
        Era era = settle(wentBack ? Evidence.REMEMBERED : Evidence.NONE);
        keepNote = note -> disk.put(NOTE, (cluster + note).getBytes(StandardCharsets.UTF_8));
        return joined(era);
    }

    /** @param dir a server's own folder, if it has one */
    public RememberedStore recollectionIn(@Nullable Path dir) {
        return Optional.ofNullable(dir)
                        .flatMap(own -> noteOn(new FolderStore(own), headOfNotes()))
                        .filter(note -> !hasGoneBackFrom(note, latest()))
                        .isPresent()
                ? RememberedStore.OF_THIS_STORE
                : RememberedStore.NONE;
    }

    private String headOfNotes() {
        return HexFormat.of().formatHex(store.get(LayoutDescriptor.CLAIM)) + "\n";
    }

    /**
     * For one thread of a server that has joined. Within two calls, some server's canary is newer than this progress.
     *
     * @param progress any number that changes with the server's tables
     */
    public void keepUpWith(long progress) {
        if (progress != progressBeforeCanary && !oldVersionsPileUp) {
            progressBeforeCanary = renewIf(entry -> noteOf(entry).equals(known)) ? progress : progressAtLastLook;
            progressAtLastLook = progress;
        }
    }

    /** Empty if no server has joined. */
    String currentId() {
        return latest().entry().map(entry -> entry.era().id()).orElse("");
    }

    /** For a server that stops. */
    public void leave() {
        renewIf(entry -> true);
    }

    /** A store that has gone back under a running server keeps the signs of that, for the next start. */
    private boolean renewIf(Predicate<Entry> due) {
        Latest now = latest();
        Optional<Entry> last = now.entry().filter(entry -> !hasGoneBackFrom(known, now) && isUntouched(entry));
        boolean renews = last.filter(due).isPresent();
        if (renews) {
            Era recorded = last.get().era();
            boolean lacksOwnSkip = recorded.id().equals(own.id()) && recorded.firstInstant() < own.firstInstant();
            append(now.listed(), lacksOwnSkip ? own : recorded, false);
        }
        last.ifPresent(entry -> tryToRemember());
        return renews;
    }

    private Era joined(Era era) {
        own = era;
        tryToRemember();
        return era;
    }

    private void tryToRemember() {
        try {
            latest().entry().ifPresent(newest -> {
                known = noteOf(newest);
                keepNote.accept(known);
            });
        } catch (TidemarkException e) {
            LOG.warn("This server cannot note how far the store has come. {}", e.getMessage());
        }
    }

    private static String noteOf(Entry entry) {
        return entry.canary() + "\n" + entry.era().firstInstant() + "\n"
                + entry.era().id();
    }

    private static Optional<String> noteOn(ObjectStore disk, String cluster) {
        try {
            return Optional.of(new String(disk.get(NOTE), StandardCharsets.UTF_8))
                    .filter(note -> note.startsWith(cluster + CANARIES))
                    .map(note -> note.substring(cluster.length()));
        } catch (TidemarkException none) {
            return Optional.empty();
        }
    }

    /** False once an era has begun since, as when another server has noticed first. */
    private boolean hasGoneBackFrom(String note, Latest now) {
        Matcher noted = NOTED.matcher(note);
        return noted.matches()
                && records.numberOf(now.listed()) <= Long.parseLong(noted.group(2))
                && now.entry()
                        .filter(entry -> entry.canary().equals(noted.group(1))
                                || (entry.era().firstInstant() > Long.parseLong(noted.group(3))
                                        && !entry.era().id().equals(noted.group(4))))
                        .isEmpty();
    }

    /** For a store that went back in a way that it does not show, and that no server remembers. */
    public Era begin() {
        return settle(Evidence.DECLARED);
    }

    private Era settle(Evidence evidence) {
        Latest latest = latest();
        List<ObjectInfo> listed = latest.listed();
        Optional<Entry> last = latest.entry();
        if (evidence == Evidence.NONE && last.filter(this::isUntouched).isPresent()) {
            return goOnFrom(listed, last.get());
        }
        if (evidence == Evidence.NONE && records.numberOf(records.list()) != records.numberOf(listed)) {
            // A running server has replaced the canary meanwhile.
            return settle(evidence);
        }
        long reached = Math.max(
                BackupTrail.lastStartIn(store),
                last.map(entry -> entry.era().firstInstant()).orElse(0L));
        long firstInstant = evidence == Evidence.NONE && listed.isEmpty() && reached == 0 && !hasHadATable()
                ? 0
                : instantAbove(reached);
        Era begun = new Era(scheduler.uniqueName(), firstInstant);
        if (listed.isEmpty()) {
            BackupTrail.restartsIn(store)
                    .forEach(restart -> restart.before(begun).noteIn(store, begun));
        }
        Era settled = append(listed, begun, true);
        if (!settled.equals(begun)) {
            return evidence == Evidence.DECLARED ? begin() : settled;
        }
        if (firstInstant > 0) {
            LOG.info("The store was restored or copied. Its tables go on from instant {}", firstInstant);
        }
        return begun;
    }

    /** Within the era, so that the servers' notes of slots still count. */
    private Era goOnFrom(List<ObjectInfo> listed, Entry last) {
        Era era = last.era();
        Stamp stamp = stampOf(last.canary());
        // The first servers of a new cluster start together, and have nothing to skip.
        boolean isNew = stamp.atAStart() && era.firstInstant() == 0 && !hasHadATable();
        Era next = isNew || hasPeers.getAsBoolean() ? era : new Era(era.id(), instantAbove(era.firstInstant()));
        try {
            if (!next.equals(era)) {
                new Restart(era.firstInstant(), stamp.millis(), next.firstInstant()).noteIn(store, era);
            }
            Era settled = append(listed, next, true);
            // A server that came first has made its own choice just now, unless it was only renewing the canary.
            return settled.equals(era) && !next.equals(era) ? settle(Evidence.NONE) : settled;
        } catch (TidemarkException e) {
            // A full store must still start, so that it can be cleaned.
            LOG.warn("The store's canary cannot be renewed now. {}", e.getMessage());
            return next;
        }
    }

    private boolean hasHadATable() {
        return !store.list("log/", 1).isEmpty();
    }

    private Stamp stampOf(String canary) {
        try {
            ByteBuffer body = CANARY.open(store.get(canary), canary);
            return body.remaining() == CANARY_BYTES
                    ? new Stamp(body.getLong(), body.get() == 1)
                    // Those of release 0.5.0 are empty.
                    : new Stamp(
                            store.modifiedAt(canary).map(Instant::toEpochMilli).orElse(0L), false);
        } catch (DamagedObjectException replacedOrRotten) {
            return new Stamp(0, true);
        }
    }

    private boolean isUntouched(Entry entry) {
        return store.arrivalOf(entry.canary()).equals(Optional.of(entry.arrival())) && isOfThisPlace(entry.canary());
    }

    /** The signs are in its name, since earlier releases can read no further field, and write none. */
    private boolean isOfThisPlace(String canary) {
        List<String> signs = Stream.of(canary.split("-", -1)).skip(2).toList();
        return signs.isEmpty() || !Collections.disjoint(signs, signsOfThisPlace());
    }

    /** A folder may get another path, or after a reboot another device, but a snapshot that is mounted elsewhere has both. */
    private List<String> signsOfThisPlace() {
        String uri = store.uriOf(LayoutDescriptor.FOLDER);
        List<String> signs = new ArrayList<>(List.of(uri));
        if (Locations.isFileUri(uri)) {
            try {
                signs.add(new TreeMap<>(Files.readAttributes(Locations.pathOf(uri), "unix:dev,ino")).toString());
            } catch (IOException e) {
                throw FolderPresence.away(uri, e.toString());
            }
        }
        return signs.stream().map(StorePlace::digestOf).toList();
    }

    /** The clock's microseconds, which outrun any table. So they also pass an era that the backup never knew. */
    private long instantAbove(long earlier) {
        long micros = Math.min(scheduler.nowMillis(), LATEST_MILLIS) * 1000;
        return micros > earlier ? micros : earlier + scheduler.random().nextLong(WIDE_GAP, 2 * WIDE_GAP);
    }

    /** Returns the era that is recorded afterwards, which is another's if that came first. */
    private Era append(List<ObjectInfo> listed, Era era, boolean atAStart) {
        String canary = CANARIES + NumberedRecords.digits(records.numberOf(listed) + 1) + "-" + scheduler.uniqueName()
                + "-" + String.join("-", signsOfThisPlace());
        // A late copy of a plain put would arrive anew, and pass for a restore.
        store.putIfAbsent(
                canary,
                CANARY.seal(
                        CANARY_BYTES,
                        body -> body.putLong(scheduler.nowMillis()).put((byte) (atAStart ? 1 : 0))));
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

    /**
     * Spares the canaries of later numbers, whose records may be on their way. It spares the oldest record too, so that a store
     * without the newest does not pass for one that never had any.
     */
    private void tidy(List<ObjectInfo> listed, Entry newest) {
        String later = CANARIES + NumberedRecords.digits(records.numberOf(listed) + 1);
        store.delete(listed.stream()
                .limit(listed.size() - 1L)
                .skip(1)
                .map(ObjectInfo::location)
                .toList());
        store.delete(store.list(CANARIES, Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .filter(canary -> canary.compareTo(later) < 0 && !canary.equals(newest.canary()))
                .toList());
        try {
            oldVersionsPileUp = Stream.of(CANARIES, RECORDS)
                    .anyMatch(folder -> !store.eraseOldVersions(folder, Long.MAX_VALUE, any -> false)
                            .isEmpty());
        } catch (TidemarkException e) {
            LOG.debug("Cannot erase old canaries: {}", e.getMessage());
        }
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
