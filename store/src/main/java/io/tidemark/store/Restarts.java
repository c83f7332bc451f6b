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
 * layout/restarts/ERA/FROM-UNTIL-TO = envelope("TMRS", 1, nothing)
 * </pre>
 *
 * @param restoredInstant where the era began, or 0 in the first
 */
public record Restarts(long restoredInstant, List<Restart> all) {
    public static final Restarts NONE = new Restarts(0, List.of());

    private static final String FOLDER = LayoutDescriptor.FOLDER + "restarts/";
    private static final Pattern NAME = Pattern.compile(".*/([0-9]{1,18})-([0-9]{1,18})-([0-9]{1,18})");

    /**
     * @param fromInstant the first instant of the run before it
     * @param untilMillis the store has all of that run up to this time
     * @param toInstant where tables went on
     */
    public record Restart(long fromInstant, long untilMillis, long toInstant) {
        public long fromMillis() {
            return fromInstant / 1000;
        }

        void noteIn(ObjectStore store, Era era) {
            store.putIfAbsent(
                    folderOf(era) + fromInstant + "-" + untilMillis + "-" + toInstant,
                    new Envelope("TMRS", 1).seal(new byte[0]));
        }
    }

    public static Restarts of(ObjectStore store, Era era) {
        List<Restart> all = store.list(folderOf(era), Integer.MAX_VALUE).stream()
                .map(found -> NAME.matcher(found.location()))
                .filter(Matcher::matches)
                .map(name -> new Restart(
                        Long.parseLong(name.group(1)), Long.parseLong(name.group(2)), Long.parseLong(name.group(3))))
                .toList();
        return new Restarts(all.stream().mapToLong(Restart::fromInstant).reduce(era.firstInstant(), Math::min), all);
    }

    /** Whether a table's skip to this instant was a restart's. It may be a later one than these, and all servers must agree. */
    public boolean skippedTo(long instant) {
        return instant > restoredInstant;
    }

    private static String folderOf(Era era) {
        return FOLDER + era.id() + "/";
    }
}
