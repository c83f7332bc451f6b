package io.tidemark.iceberg.write;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * All scans of one table by one client's session, numbered. None ever ends, since its statement may still run. Each load
 * gets a {@link LoadMark mark}, and a statement that began from that load can have made only the scans with higher numbers.
 *
 * <p>Each fact is the name of a cookie of its own, so that replies which cross lose none.
 */
public final class SessionReads {
    private static final String PREFIX = Cookies.PREFIX + "read.";
    private static final Pattern FORM =
            Pattern.compile("([0-9]{1,9})\\.([0-9]{1,18})(\\.old)?|since\\.([0-9]{1,18})|opened\\.([0-9]{1,18})");
    /** A scan keeps its own cookie for this many times the highest power of two that divides its number. */
    private static final int KEPT_APART = 4;

    /** @param outdated the session had already loaded a later snapshot, so it may have been time travel */
    private record Read(long instant, boolean outdated) {
        Read and(Read other) {
            return instant <= other.instant ? this : other;
        }
    }

    private final String prefix;
    private final List<String> received;
    private final NavigableMap<Integer, Read> reads = new TreeMap<>();
    /** A scan of an earlier snapshot is time travel. */
    private long since = Long.MAX_VALUE;

    /** The instant at which the session last opened the table or committed to it, or -1. */
    private long opened = -1;

    public SessionReads(Cookies cookies, Handle table) {
        prefix = PREFIX + table.uuid().substring(0, 8) + ".";
        received = cookies.names().filter(name -> name.startsWith(PREFIX)).toList();
        received.stream()
                .filter(name -> name.startsWith(prefix))
                .map(name -> FORM.matcher(name.substring(prefix.length())))
                .filter(Matcher::matches)
                .forEach(this::take);
        since = Math.min(since, table.loadedAt());
    }

    private void take(Matcher cookie) {
        if (cookie.group(4) != null) {
            since = Math.min(since, Long.parseLong(cookie.group(4)));
        } else if (cookie.group(5) != null) {
            opened = Math.max(opened, Long.parseLong(cookie.group(5)));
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
        // Iceberg Java scans a table that has no snapshot with no request.
        if (instant == 0) {
            noteScan(0, 0);
        }
        return markOf(instant);
    }

    /**
     * A statement may have chosen its snapshot before another loaded a later one. Nothing in a scan tells that
     * from time travel, so only a snapshot from before {@link #since} counts as a read of the loaded one.
     */
    public void noteScan(long scanned, long loadedAt) {
        long instant = scanned < since ? loadedAt : Math.min(scanned, loadedAt);
        if (after(markOf(loadedAt)).noneMatch(known -> known <= instant)) {
            reads.put(reads.isEmpty() ? 1 : reads.lastKey() + 1, new Read(instant, instant < loadedAt));
            thinOut();
        }
    }

    /** A statement that is run again and scans the same outdated snapshot has asked for it. */
    public void noteRefusal() {
        for (Read read : reads.values()) {
            since = Math.max(since, read.outdated ? read.instant + 1 : 0);
        }
    }

    /** The instants that a statement which began at the mark may have read. */
    LongStream after(int mark) {
        return reads.tailMap(mark, false).values().stream().mapToLong(Read::instant);
    }

    private int markOf(long loadedAt) {
        return reads.descendingKeySet().stream()
                .filter(number -> reads.get(number) instanceof Read read && read.instant < loadedAt)
                .findFirst()
                .orElse(0);
    }

    /** Joins old scans to later ones, which only adds to what a statement may have read. */
    private void thinOut() {
        int last = reads.lastKey();
        for (int number : List.copyOf(reads.headMap(last).keySet())) {
            if (last - number >= (long) KEPT_APART * Integer.lowestOneBit(number)) {
                reads.merge(reads.higherKey(number), reads.remove(number), Read::and);
            }
        }
    }

    /** What has changed. New facts come first, since another thread of the client may send a request in between. */
    public List<String> asCookies(String tablePath) {
        List<String> names = new ArrayList<>(List.of(prefix + "since." + since));
        opened().ifPresent(instant -> names.add(prefix + "opened." + instant));
        reads.forEach(
                (number, read) -> names.add(prefix + number + "." + read.instant + (read.outdated ? ".old" : "")));
        return Stream.concat(
                        names.stream().filter(name -> !received.contains(name)).map(name -> name + "=1"),
                        received.stream().filter(name -> !names.contains(name)).map(name -> name + "=; Max-Age=0"))
                .map(cookie -> cookie + "; Path=" + tablePath)
                .toList();
    }
}
