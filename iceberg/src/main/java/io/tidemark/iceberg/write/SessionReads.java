package io.tidemark.iceberg.write;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.commit.DeletedKeys;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.iceberg.metadata.ServedProperties;
import io.tidemark.timeline.state.TableHeader;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Tells what a statement of Iceberg Java may have read, though its session runs several at once. The session's scans of a
 * table are numbered, and none ever ends. Each load has the empty partition spec under a <i>mark</i>, which is the number of
 * the last scan of an earlier snapshot. An engine takes that spec when it plans a write, and its manifests name it. So the
 * statement can have made only the scans with higher numbers.
 *
 * <p>Spark can also take rows from its cache, with no scan. It empties that when it appends to the table, so its statement may
 * rest on any scan since the session's last append.
 *
 * <p>Each scan is the name of a cookie of its own, so that replies which cross lose none.
 */
public final class SessionReads {
    /** An older server's load has no mark, and would so make each earlier scan count. */
    private static final int LEVEL = 7;

    /** Above the ids of the specs for values in paths. */
    private static final int BASE_SPEC_ID = 1_000_000;
    /** A statement that outlasts so many marks of its session no longer finds its spec, and fails. */
    private static final int MOST_LISTED = 1_000;
    /** A scan keeps its own cookie for this many times the highest power of two that divides its number. */
    private static final int KEPT_APART = 4;

    private static final String PREFIX = Cookies.PREFIX + "read.";
    private static final Pattern FACT = Pattern.compile("(since|uncached|[0-9]{1,8})\\.([0-9]{1,18})");

    private final TableHeader table;
    private final String prefix;
    private final List<String> received;
    /** The instants that were scanned, by number. */
    private final NavigableMap<Integer, Long> scans = new TreeMap<>();
    /** No statement that still runs began before this instant, so a scan of an earlier snapshot is time travel. */
    private long since = Long.MAX_VALUE;
    /** The number of the last scan whose rows are in no cache, or whose session has been told to refresh them. */
    private int uncached;

    public SessionReads(Cookies cookies, TableHeader table) {
        this.table = table;
        prefix = PREFIX + table.id().substring(0, 8) + ".";
        received = cookies.names().filter(name -> name.startsWith(PREFIX)).toList();
        received.stream()
                .filter(name -> name.startsWith(prefix))
                .map(name -> FACT.matcher(name.substring(prefix.length())))
                .filter(Matcher::matches)
                .forEach(fact -> {
                    long instant = Long.parseLong(fact.group(2));
                    if (fact.group(1).equals("since")) {
                        since = Math.min(since, instant);
                    } else if (fact.group(1).equals("uncached")) {
                        uncached = Math.max(uncached, Math.clamp(instant, 0, Integer.MAX_VALUE));
                    } else {
                        scans.merge(Integer.valueOf(fact.group(1)), instant, Math::min);
                    }
                });
    }

    static boolean forbidsRebasing(TableHeader table) {
        return "false".equals(table.properties().get(ServedProperties.REBASE_APPENDS));
    }

    /** Whether an old read can refuse a commit to the table. */
    private boolean matter() {
        return table.schema().keyed() || forbidsRebasing(table);
    }

    /** Notes a load, and returns its metadata with the mark. */
    public JsonNode marked(JsonNode metadata) {
        if (!matter()) {
            return metadata;
        }
        long loadedAt = Handle.of(metadata).loadedAt();
        if (since == Long.MAX_VALUE) {
            since = loadedAt;
        }
        // Iceberg Java scans an empty table with no request. Such a scan finds no row that could be deleted.
        if (loadedAt == 0 && forbidsRebasing(table)) {
            noteScan(0, 0);
        }
        ObjectNode copy = Json.object().setAll((ObjectNode) metadata);
        ArrayNode specs = copy.putArray("partition-specs").addAll((ArrayNode) metadata.get("partition-specs"));
        // The first is always listed, since Flink may commit in one session what it wrote in another.
        int last = Math.max(1, lastNumber());
        for (int number = Math.max(1, last - MOST_LISTED); number <= last; number++) {
            specs.addObject().put("spec-id", BASE_SPEC_ID + number).putArray("fields");
        }
        int mark = markOf(loadedAt);
        return mark == 0 ? copy : copy.put("default-spec-id", BASE_SPEC_ID + mark);
    }

    /** A statement may have chosen its snapshot before another loaded a later one, which looks just like time travel. */
    public void noteScan(long scanned, long loadedAt) {
        long instant = scanned < since ? loadedAt : scanned;
        if (after(markOf(Math.max(instant, loadedAt))).noneMatch(known -> known <= instant)) {
            scans.put(lastNumber() + 1, instant);
            thinOut();
        }
    }

    /** So that a statement which restores rows by time travel passes when it is run again. */
    public void noteRefusal(TidemarkException refusal, long loadedAt) {
        since = loadedAt;
        // After any other refusal, nobody has a reason to empty the cache.
        if (String.valueOf(refusal.getMessage()).contains(DeletedKeys.RUN_AGAIN)) {
            noteEmptyCache(loadedAt);
        }
    }

    /** The session has appended, and now has the table as of this instant. */
    public void noteEmptyCache(long loadedAt) {
        uncached = Math.max(uncached, markOf(loadedAt));
    }

    /** The instants of which Spark may have rows in its cache. */
    Stream<Long> cached() {
        return after(uncached);
    }

    /** The instants that a statement may have read, if its files have this partition spec. */
    Stream<Long> ofStatementWith(int specId) {
        return after(Math.max(0, specId - BASE_SPEC_ID));
    }

    static boolean isMark(int specId) {
        return specId > BASE_SPEC_ID;
    }

    private Stream<Long> after(int mark) {
        return scans.tailMap(mark, false).values().stream();
    }

    private int markOf(long loadedAt) {
        return scans.descendingMap().entrySet().stream()
                .filter(scan -> scan.getValue() < loadedAt)
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(0);
    }

    private int lastNumber() {
        return scans.isEmpty() ? 0 : scans.lastKey();
    }

    /** Moves old scans to later numbers, which only adds to what a statement may have read. */
    private void thinOut() {
        int last = lastNumber();
        for (Integer number = scans.higherKey(0); number != null; number = scans.higherKey(number)) {
            int step = Integer.lowestOneBit(number);
            if (last - number >= (long) KEPT_APART * step) {
                int later = Math.min(number + step, Objects.requireNonNullElse(scans.higherKey(number), last));
                scans.merge(later, scans.remove(number), Math::min);
            }
        }
    }

    /** What has changed. New facts come first, since another thread of the client may send a request in between. */
    public List<String> asCookies(String tablePath) {
        if (!matter() || table.level() < LEVEL) {
            return List.of();
        }
        List<String> names = Stream.of(
                        Stream.of(prefix + "since." + since).filter(_ -> since != Long.MAX_VALUE),
                        Stream.of(prefix + "uncached." + uncached).filter(_ -> uncached > 0),
                        scans.entrySet().stream().map(scan -> prefix + scan.getKey() + "." + scan.getValue()))
                .flatMap(facts -> facts)
                .toList();
        return Stream.concat(
                        names.stream().filter(name -> !received.contains(name)).map(name -> name + "=1"),
                        received.stream().filter(name -> !names.contains(name)).map(name -> name + "=; Max-Age=0"))
                .map(cookie -> cookie + "; Path=" + tablePath)
                .toList();
    }
}
