package io.tidemark.iceberg.write;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All scans of one table by one client's session, numbered. None ever ends, since its statement may still run. Each load
 * gets a {@link LoadMark mark}, and a statement that began from that load can have made only the scans with higher numbers.
 *
 * <p>Each fact is the name of a cookie of its own, so that replies which cross lose none.
 */
public final class SessionReads {
    private static final String PREFIX = Cookies.PREFIX + "read.";
    private static final Pattern FORM = Pattern.compile(
            "([0-9]{1,9})\\.([0-9]{1,18})(\\.old)?|since\\.([0-9]{1,18})|opened\\.([0-9]{1,18})|latest\\.([0-9]{1,18})");
    private static final Pattern LOAD = Pattern.compile("load\\.([0-9]{1,9})\\.([0-9]{1,18})");
    private static final Pattern REFUSED = Pattern.compile("refused\\.([0-9]{1,18})\\.([0-9]{1,18})");
    /** How long a statement may take from choosing its snapshot to scanning it. */
    private static final Duration PLANNING_TIME = Duration.ofMinutes(1);

    private static final String SPARK = "spark";
    /** So that threads which each write a key of their own are not judged from before their last commit. */
    private static final int LOADS_KEPT_APART = 24;
    /** A scan keeps its own cookie for this many times the highest power of two that divides its number. */
    private static final int KEPT_APART = 4;

    /** @param outdated the session had already loaded a later snapshot, so it may have been time travel */
    private record Read(long instant, boolean outdated) {
        Read and(Read other) {
            return instant <= other.instant ? this : other;
        }
    }

    /** Of a statement that may have asked for a snapshot before the instant. */
    private record Refusal(long instant, long timeMillis) {}

    private final String prefix;
    private final long nowMillis;
    private final List<String> received;
    private final NavigableMap<Integer, Read> reads = new TreeMap<>();
    /** By mark, the earliest instant that was loaded with it by a client that plans for itself. */
    private final NavigableMap<Integer, Long> loads = new TreeMap<>();
    /** Only then does each new instant get a new mark. Flink commits in another session than it writes, which would not list it. */
    private boolean ofSpark;
    /** A scan of an earlier snapshot is time travel. */
    private long since = Long.MAX_VALUE;

    /** The instant at which the session last opened the table or committed to it, or -1. */
    private long opened = -1;

    private @Nullable Refusal refusal;

    /** The latest instant that it has loaded. A late reply can set its {@link Handle} back. */
    private long latest;

    public SessionReads(Cookies cookies, Handle table, long nowMillis) {
        this.nowMillis = nowMillis;
        prefix = PREFIX + table.uuid().substring(0, 8) + ".";
        received = cookies.names().filter(name -> name.startsWith(PREFIX)).toList();
        facts(FORM).forEach(this::take);
        facts(REFUSED)
                .map(fact -> new Refusal(Long.parseLong(fact.group(1)), Long.parseLong(fact.group(2))))
                .forEach(this::take);
        since = Math.min(since, table.loadedAt());
        facts(LOAD)
                .forEach(load -> loads.merge(Integer.valueOf(load.group(1)), Long.valueOf(load.group(2)), Math::min));
        ofSpark = received.contains(prefix + SPARK);
    }

    private Stream<Matcher> facts(Pattern form) {
        return received.stream()
                .filter(name -> name.startsWith(prefix))
                .map(name -> form.matcher(name.substring(prefix.length())))
                .filter(Matcher::matches);
    }

    private void take(Refusal earlier) {
        if (nowMillis - earlier.timeMillis >= PLANNING_TIME.toMillis()) {
            since = Math.max(since, earlier.instant);
        } else {
            refusal = earlier;
        }
    }

    private void take(Matcher cookie) {
        if (cookie.group(4) != null) {
            since = Math.min(since, Long.parseLong(cookie.group(4)));
        } else if (cookie.group(5) != null) {
            opened = Math.max(opened, Long.parseLong(cookie.group(5)));
        } else if (cookie.group(6) != null) {
            latest = Math.max(latest, Long.parseLong(cookie.group(6)));
        } else {
            Read read = new Read(Long.parseLong(cookie.group(2)), cookie.group(3) != null);
            reads.merge(Integer.valueOf(cookie.group(1)), read, Read::and);
        }
    }

    public void noteOpening(long instant) {
        opened = instant;
    }

    /** What the latest statement may have read, if the report of its scan was lost. */
    Optional<Long> opened() {
        return Optional.of(opened).filter(instant -> instant >= 0);
    }

    /** Returns the mark for a load of that instant. */
    public int noteLoad(long instant) {
        latest = Math.max(latest, instant);
        // Iceberg Java scans a table that has no snapshot with no request.
        if (instant == 0) {
            noteScan(0, 0);
        }
        return markOf(instant);
    }

    /** As {@link #noteLoad}, for a client whose scan of it may never be heard of. */
    public int noteLoadToScan(long instant) {
        int mark = noteLoad(instant);
        if (ofSpark && loadedFrom(mark).filter(earliest -> earliest < instant).isPresent()) {
            mark = lastNumber() + 1;
        }
        loads.merge(mark, instant, Math::min);
        thinOut();
        return mark;
    }

    public void noteSpark() {
        ofSpark = !loads.isEmpty();
    }

    /** The earliest instant that a statement which began at the mark may have scanned with no report. */
    Optional<Long> loadedFrom(int mark) {
        return loads.tailMap(mark, true).values().stream().min(Long::compare);
    }

    /**
     * A statement may have chosen its snapshot before another loaded a later one. Nothing in a scan tells that
     * from time travel, so only a snapshot from before {@link #since} counts as a read of the loaded one.
     */
    public void noteScan(long scanned, long handledAt) {
        long loadedAt = Math.max(latest, Math.max(scanned, handledAt));
        long instant = scanned < since ? handledAt : scanned;
        if (after(markOf(loadedAt)).noneMatch(known -> known <= instant)) {
            reads.put(lastNumber() + 1, new Read(instant, instant < loadedAt));
            thinOut();
        }
    }

    /** A scan of the same outdated snapshot will count as time travel, once the statements that chose it unasked have had time to scan it. */
    public void noteRefusal(long loadedAt) {
        opened = loadedAt;
        // The refusal brings no metadata, so a session's first statement is run again under the same mark.
        if (!received.contains(prefix + SPARK)) {
            loads.computeIfPresent(markOf(loadedAt), (_, _) -> loadedAt);
        }
        long outdated = reads.values().stream()
                .filter(Read::outdated)
                .mapToLong(Read::instant)
                .max()
                .orElse(-1);
        if (refusal == null && outdated >= since) {
            refusal = new Refusal(outdated + 1, nowMillis);
        }
    }

    /** The instants that a statement which began at the mark may have read. */
    LongStream after(int mark) {
        return reads.tailMap(mark, false).values().stream().mapToLong(Read::instant);
    }

    private int markOf(long loadedAt) {
        return Stream.concat(
                        reads.entrySet().stream().filter(read -> read.getValue().instant < loadedAt),
                        loads.entrySet().stream().filter(load -> load.getValue() <= loadedAt))
                .mapToInt(Map.Entry::getKey)
                .max()
                .orElse(0);
    }

    private int lastNumber() {
        return Math.max(reads.isEmpty() ? 0 : reads.lastKey(), loads.isEmpty() ? 0 : loads.lastKey());
    }

    /** Moves old facts to later numbers, which only adds to what a statement may have read. */
    private void thinOut() {
        int last = lastNumber();
        thinOut(reads, last, Read::and);
        thinOut(loads, ofSpark ? last - LOADS_KEPT_APART : last, Math::min);
    }

    private static <T> void thinOut(NavigableMap<Integer, T> facts, int last, BinaryOperator<T> join) {
        for (Integer number = facts.higherKey(0); number != null; number = facts.higherKey(number)) {
            int step = Integer.lowestOneBit(number);
            if (last - number >= (long) KEPT_APART * step) {
                int later = Math.min(number + step, Objects.requireNonNullElse(facts.higherKey(number), last));
                facts.merge(later, facts.remove(number), join);
            }
        }
    }

    /** What has changed. New facts come first, since another thread of the client may send a request in between. */
    public List<String> asCookies(String tablePath) {
        List<String> names = new ArrayList<>(List.of(prefix + "since." + since, prefix + "latest." + latest));
        opened().ifPresent(instant -> names.add(prefix + "opened." + instant));
        loads.forEach((mark, instant) -> names.add(prefix + "load." + mark + "." + instant));
        if (refusal != null) {
            names.add(prefix + "refused." + refusal.instant + "." + refusal.timeMillis);
        }
        if (ofSpark) {
            names.add(prefix + SPARK);
        }
        reads.forEach(
                (number, read) -> names.add(prefix + number + "." + read.instant + (read.outdated ? ".old" : "")));
        return Stream.concat(
                        names.stream().filter(name -> !received.contains(name)).map(name -> name + "=1"),
                        received.stream().filter(name -> !names.contains(name)).map(name -> name + "=; Max-Age=0"))
                .map(cookie -> cookie + "; Path=" + tablePath)
                .toList();
    }
}
