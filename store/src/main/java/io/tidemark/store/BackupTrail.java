package io.tidemark.store;

import io.tidemark.core.Envelope;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.Restarts.Restart;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Shows, with no clock, whether a cluster still has all that its backup has. Between reading a state and publishing it, a run
 * takes the next step in the cluster's store, and then notes it in the backup. A store that goes back to before that state loses
 * the step. Its servers then start anew, and count under another start, so they never take that step again.
 *
 * <pre>
 * witness/@backups/steps/START/~N = envelope("TMBT", 1, nothing)   START is the era's first instant since the last restart
 * witness/@backups/restarts/NAME                                   in a backup, its cluster's {@link Restarts}
 * </pre>
 */
public final class BackupTrail {
    public static final String FOLDER = "witness/@backups/";

    private static final String STEPS = FOLDER + "steps/";
    private static final String RESTARTS = FOLDER + "restarts/";
    private static final Pattern STEP = Pattern.compile(STEPS + "([0-9]{1,18})/([0-9]{12})");
    private static final long COUNTDOWN_START = 999_999_999_999L;
    private static final byte[] EMPTY = new Envelope("TMBT", 1).seal(new byte[0]);

    private record Step(long start, long number) {
        /** The highest is listed first. */
        String location() {
            return String.format(Locale.ROOT, "%s%012d", folderOf(start), COUNTDOWN_START - number);
        }
    }

    private final ObjectStore cluster;
    private final ObjectStore backup;
    private final long start;
    private final List<Step> held;
    private final Set<Step> taken = ConcurrentHashMap.newKeySet();

    /** @param start the era's first instant, as this server goes by it */
    public BackupTrail(ObjectStore cluster, ObjectStore backup, long start) {
        this.cluster = cluster;
        this.backup = backup;
        this.start = start;
        this.held = stepsIn(backup, STEPS, Integer.MAX_VALUE).toList();
    }

    public boolean showsALoss() {
        Map<Long, Long> highest = held.stream().collect(Collectors.toMap(Step::start, Step::number, Math::max));
        return highest.entrySet().stream().anyMatch(series -> reachedSince(series.getKey()) < series.getValue());
    }

    /** So it is in a backup of release 0.6.0. */
    public boolean isEmpty() {
        return held.isEmpty();
    }

    /** Whether the backup's last run was since the cluster's last restart. */
    public boolean reachesThisStart() {
        return held.stream().anyMatch(step -> step.start == start);
    }

    /** Call it before any table is published, since a restore needs these for its instants and its times. */
    public void begin(Restarts restarts) {
        if (!reachesThisStart()) {
            step();
        }
        Set<Restart> noted = Set.copyOf(restartsIn(backup));
        restarts.all().stream()
                .filter(restart -> !noted.contains(restart))
                .forEach(restart -> restart.noteIn(backup, RESTARTS));
    }

    /** Vouches for every state that has been read by now. */
    public void step() {
        Step next = new Step(start, reachedSince(start) + 1);
        try {
            cluster.putIfAbsent(next.location(), EMPTY);
        } catch (TidemarkException e) {
            // A full store needs its backup most of all.
            if (!Reserve.isFull(e)) {
                throw e;
            }
            next = new Step(start, next.number - 1);
        }
        backup.putIfAbsent(next.location(), EMPTY);
        taken.add(next);
    }

    /** A store that has the newest step has all that came before it. The cluster keeps the last of each start, for other backups. */
    public void tidy() {
        taken.stream().mapToLong(Step::number).max().ifPresent(newest -> {
            backup.delete(Stream.concat(held.stream(), taken.stream())
                    .filter(step -> step.start == start ? step.number < newest : newest > 0)
                    .map(Step::location)
                    .sorted()
                    .toList());
            cluster.delete(stepsIn(cluster, folderOf(start), Integer.MAX_VALUE)
                    .filter(step -> step.number < newest)
                    .map(Step::location)
                    .toList());
        });
    }

    /** Of a store that was restored from a backup, the first instant that its cluster had then. Otherwise no more than its own. */
    static long lastStartIn(ObjectStore store) {
        return stepsIn(store, STEPS, Integer.MAX_VALUE)
                .mapToLong(Step::start)
                .max()
                .orElse(0);
    }

    static List<Restart> restartsIn(ObjectStore store) {
        return Restarts.notedIn(store, RESTARTS);
    }

    private long reachedSince(long someStart) {
        Optional<Step> highest = stepsIn(cluster, folderOf(someStart), 1).findFirst();
        return highest.map(Step::number).orElse(0L);
    }

    private static String folderOf(long start) {
        return STEPS + start + "/";
    }

    private static Stream<Step> stepsIn(ObjectStore store, String folder, int limit) {
        return store.list(folder, limit).stream()
                .map(found -> STEP.matcher(found.location()))
                .filter(Matcher::matches)
                .map(name -> new Step(Long.parseLong(name.group(1)), COUNTDOWN_START - Long.parseLong(name.group(2))));
    }
}
