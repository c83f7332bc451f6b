package io.tidemark.engine.cleanup;

import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Dropped tables whose rows stay for a while. An Iceberg client asks for that by a drop with no purge. And a drop that gives
 * only a name may be a late copy of an earlier drop of that name.
 *
 * <pre>
 * catalog/@kept/NAME/ID-MILLIS   the table stays for its period, which ends at that time or later
 * catalog/@missed/NAME           a drop once found no table of this name
 * </pre>
 */
public record KeptDrops(ObjectStore store) {
    private static final String KEPT = "catalog/@kept/";
    private static final String MISSED = "catalog/@missed/";

    private static final Duration LONGEST = Duration.ofDays(1);

    public record Kept(String id, long untilMillis) {}

    public void noteMiss(String name) {
        store.putIfAbsent(MISSED + name, new byte[0]);
    }

    public boolean wasMissed(String name) {
        return store.stat(MISSED + name).isPresent();
    }

    /** Call it before the drop. */
    public void keep(TableState table, long nowMillis) {
        Kept kept = new Kept(table.id(), nowMillis + periodOf(table).toMillis());
        store.putIfAbsent(location(table.name(), kept), new byte[0]);
    }

    public List<Kept> named(String name) {
        return store.list(KEPT + name + "/", Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .map(KeptDrops::parse)
                .toList();
    }

    /** Those of the tables whose names are wanted. */
    public List<String> ids(Predicate<String> wanted) {
        return store.list(KEPT, Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .filter(location -> wanted.test(location.substring(KEPT.length(), location.lastIndexOf('/'))))
                .map(location -> parse(location).id())
                .toList();
    }

    private static Kept parse(String location) {
        return new Kept(
                location.substring(location.lastIndexOf('/') + 1, location.lastIndexOf('-')),
                Long.parseLong(location.substring(location.lastIndexOf('-') + 1)));
    }

    /** Returns false while the dropped table's objects must stay. */
    public boolean release(TableState dropped, Supplier<Duration> keptFor) {
        List<Kept> own = named(dropped.name()).stream()
                .filter(kept -> kept.id().equals(dropped.id()))
                .toList();
        if (!own.isEmpty() && keptFor.get().compareTo(periodOf(dropped)) < 0) {
            return false;
        }
        if (!own.isEmpty()) {
            store.delete(
                    own.stream().map(kept -> location(dropped.name(), kept)).toList());
        }
        return true;
    }

    /** The pauses between visits double, and the period of erasure must hold. */
    private static Duration periodOf(TableState table) {
        return Duration.ofSeconds(
                Math.min(LONGEST.toSeconds(), table.header().retention().eraseSeconds() / 2));
    }

    private static String location(String name, Kept kept) {
        return KEPT + name + "/" + kept.id() + "-" + kept.untilMillis();
    }
}
