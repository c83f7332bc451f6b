package io.tidemark.store;

import io.tidemark.core.Envelope;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The starts within one {@link Era} at which no server was running. Each has skipped instants, since the store may have gone
 * back unseen. Even then it has everything up to the time of its canary, so only the time after that is in doubt.
 *
 * <pre>
 * layout/restarts/ERA/FROM-UNTIL-TO         = envelope("TMRS", 1, nothing)
 * layout/restarts/ERA/FROM-UNTIL-TO-BELOW   the same, from the era of the backup that this one began with
 * </pre>
 *
 * @param restoredInstant where the era began, or 0 in the first
 */
public record Restarts(long restoredInstant, List<Restart> all) {
    public static final Restarts NONE = new Restarts(0, List.of());

    private static final String FOLDER = LayoutDescriptor.FOLDER + "restarts/";
    private static final Pattern NAME =
            Pattern.compile(".*/([0-9]{1,18})-([0-9]{1,18})-([0-9]{1,18})(?:-([0-9]{1,18}))?");
    private static final long OF_THIS_ERA = Long.MAX_VALUE;

    /**
     * @param fromInstant the first instant of the run before it
     * @param untilMillis the store has all of that run up to this time
     * @param toInstant where tables went on
     * @param belowInstant it says nothing of a skip to this instant or a later one, since a restore came between
     */
    public record Restart(long fromInstant, long untilMillis, long toInstant, long belowInstant) {
        public Restart(long fromInstant, long untilMillis, long toInstant) {
            this(fromInstant, untilMillis, toInstant, OF_THIS_ERA);
        }

        public long fromMillis() {
            return fromInstant / 1000;
        }

        Restart before(Era restored) {
            return new Restart(fromInstant, untilMillis, toInstant, Math.min(belowInstant, restored.firstInstant()));
        }

        void noteIn(ObjectStore store, Era era) {
            noteIn(store, folderOf(era));
        }

        void noteIn(ObjectStore store, String folder) {
            store.putIfAbsent(
                    folder + fromInstant + "-" + untilMillis + "-" + toInstant
                            + (belowInstant == OF_THIS_ERA ? "" : "-" + belowInstant),
                    new Envelope("TMRS", 1).seal(new byte[0]));
        }
    }

    public static Restarts of(ObjectStore store, Era era) {
        List<Restart> all = notedIn(store, folderOf(era));
        return new Restarts(
                all.stream()
                        .filter(restart -> restart.belowInstant == OF_THIS_ERA)
                        .mapToLong(Restart::fromInstant)
                        .reduce(era.firstInstant(), Math::min),
                all);
    }

    static List<Restart> notedIn(ObjectStore store, String folder) {
        return store.list(folder, Integer.MAX_VALUE).stream()
                .map(found -> NAME.matcher(found.location()))
                .filter(Matcher::matches)
                .map(name -> new Restart(
                        Long.parseLong(name.group(1)),
                        Long.parseLong(name.group(2)),
                        Long.parseLong(name.group(3)),
                        name.group(4) == null ? OF_THIS_ERA : Long.parseLong(name.group(4))))
                .toList();
    }

    /** Whether a table's skip to this instant was a restart's. It may be a later one than these, and all servers must agree. */
    public boolean skippedTo(long instant) {
        return instant > restoredInstant
                || all.stream().anyMatch(restart -> restart.toInstant == instant && instant < restart.belowInstant);
    }

    private static String folderOf(Era era) {
        return FOLDER + era.id() + "/";
    }
}
