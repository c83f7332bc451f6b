package io.tidemark.timeline.catalog.marked;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.catalog.Catalog;
import io.tidemark.timeline.catalog.NameChange;
import io.tidemark.timeline.catalog.NameState;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.log.Witness;
import io.tidemark.timeline.state.Names;
import io.tidemark.timeline.state.TableState;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.pcollections.TreePMap;

/**
 * The catalog in the markers that release 0.5.0 reads and writes: the {@link NameEntries}, the {@link LiveNames}, and these.
 *
 * <pre>
 * catalog/@missed/NAME
 * catalog/@kept/NAME/ID-MILLIS
 * catalog/@bare/NAME/DIGEST = SUBJECT:INSTANT
 * catalog/@indexes/ID/INDEX/REQUEST
 * </pre>
 */
record MarkedCatalog(ObjectStore store, Scheduler scheduler) implements Catalog {
    private static final String MISSED = "catalog/@missed/";
    private static final String KEPT = "catalog/@kept/";
    private static final String BARE = "catalog/@bare/";
    private static final String INDEXES = "catalog/@indexes/";

    /** Every name that has a marker. */
    List<String> names() {
        return Stream.of(
                        new NameEntries(store).names().stream(),
                        Stream.concat(live().stream(), kept().stream()).map(Named::name),
                        new LiveNames(store).witnessed().stream().map(LiveNames.Entry::name),
                        below(MISSED).stream(),
                        below(Witness.folderOf("@dropped")).stream().map(drop -> drop.split("/", 2)[0]))
                .flatMap(Function.identity())
                .filter(Names::valid)
                .distinct()
                .toList();
    }

    @Override
    public NameState stateOf(String name) {
        return stateOf(name, false);
    }

    /** @param mending takes a live name for an entry that is lost */
    NameState stateOf(String name, boolean mending) {
        NameEntries entries = new NameEntries(store);
        LiveNames names = new LiveNames(store);
        // A table claims its name before it is listed, and is dropped before the next claims it.
        List<LiveNames.Entry> listed = names.of(name);
        NameEntries.Entry latest = mending
                ? entries.readableEntries(name).stream()
                        .reduce((_, later) -> later)
                        .orElse(null)
                : entries.latest(name).orElse(null);
        for (LiveNames.Entry other : listed) {
            if ((latest == null || !other.tableId().equals(latest.tableId())) && !unlistIfDropped(other, mending)) {
                int generation = latest == null ? 0 : latest.generation() + 1;
                if (!mending) {
                    throw new DamagedObjectException(
                            NameEntries.locationOf(name, generation),
                            "it is missing, though table '" + name
                                    + "' exists. Restore it, or free the name by deleting " + other.location() + " and "
                                    + other.witness());
                }
                latest = new NameEntries.Entry(name, generation, other.tableId());
            }
        }
        String id = latest == null ? null : latest.tableId();
        NameState.Status status = NameState.Status.FREE;
        if (id != null) {
            LiveNames.Entry own = new LiveNames.Entry(name, id);
            boolean live = names.has(name, id) || !unlistIfDropped(own, mending);
            if (live && !(listed.contains(own) && names.has(name, id))) {
                // Its maker may have died before it listed the table.
                names.add(name, id);
            }
            status = live ? NameState.Status.LIVE : NameState.Status.DROPPED;
        }
        return new NameState(
                latest == null ? 0 : latest.generation() + 1,
                id,
                status,
                names.instantAfterDrops(name),
                setOf(latest == null ? Stream.empty() : entries.earlierEndings(latest)),
                store.stat(MISSED + name).isPresent(),
                TreePMap.from(below(KEPT + name + "/").stream()
                        .map(kept -> kept.split("-", 2))
                        .collect(Collectors.toMap(words -> words[0], words -> Long.valueOf(words[1]), Math::max))),
                TreePMap.from(below(BARE + name + "/").stream()
                        .filter(digest -> !digest.contains("."))
                        .collect(Collectors.toMap(digest -> digest, digest -> subjectIn(BARE + name + "/" + digest)))),
                setOf(id == null ? Stream.empty() : below(INDEXES + id + "/").stream()));
    }

    @Override
    public NameState record(NameChange change) {
        String name = change.name();
        switch (change) {
            case NameChange.Claimed claim -> {
                if (claim(claim)) {
                    new LiveNames(store).add(name, claim.tableId());
                }
            }
            case NameChange.Freed freed -> {
                unlist(new LiveNames.Entry(name, freed.tableId()), freed.lastInstant());
                deleteBelow(INDEXES + freed.tableId() + "/", "");
            }
            case NameChange.DropMissed _ -> store.putIfAbsent(MISSED + name, new byte[0]);
            case NameChange.RowsKept kept ->
                store.putIfAbsent(KEPT + name + "/" + kept.tableId() + "-" + kept.untilMillis(), new byte[0]);
            case NameChange.RowsReleased released -> deleteBelow(KEPT + name + "/", released.tableId());
            case NameChange.BareRequestSeen seen ->
                store.putIfAbsent(
                        BARE + name + "/" + seen.digest(), (seen.subject() + ":0").getBytes(StandardCharsets.UTF_8));
            case NameChange.IndexDropMeant meant ->
                store.putIfAbsent(INDEXES + meant.tableId() + "/" + meant.index(), new byte[0]);
            case NameChange.Adopted _ -> throw new IllegalArgumentException("Markers adopt nothing");
        }
        return stateOf(name);
    }

    boolean claim(NameChange.Claimed claim) {
        return new NameEntries(store).claim(new NameEntries.Entry(claim.name(), claim.generation(), claim.tableId()));
    }

    @Override
    public List<Named> live() {
        return new LiveNames(store)
                .entries().stream()
                        .map(entry -> new Named(entry.name(), entry.tableId()))
                        .sorted(Comparator.comparing(Named::name))
                        .toList();
    }

    @Override
    public List<Named> kept() {
        return below(KEPT).stream()
                .map(kept -> kept.split("/", 2))
                .map(words -> new Named(words[0], words[1].substring(0, words[1].lastIndexOf('-'))))
                .toList();
    }

    /** @param mending a damaged table may still be restored, so it counts as live */
    private boolean unlistIfDropped(LiveNames.Entry entry, boolean mending) {
        TableState table;
        try {
            table = new Timeline(new TableLog(store, entry.tableId()), scheduler)
                    .fresh()
                    .state();
        } catch (DamagedObjectException damage) {
            if (mending) {
                return false;
            }
            throw damage;
        }
        if (table.header().dropped()) {
            unlist(entry, table.instant());
        }
        return table.header().dropped();
    }

    private void unlist(LiveNames.Entry entry, long lastInstant) {
        LiveNames names = new LiveNames(store);
        // Nobody has seen the instants of a table that never got its name.
        if (names.witnessed(entry.name()).contains(entry)) {
            names.witnessDrop(entry.name(), lastInstant);
        }
        names.remove(entry.name(), entry.tableId());
    }

    private String subjectIn(String note) {
        return new String(store.get(note), StandardCharsets.UTF_8).split(":", 2)[0];
    }

    private void deleteBelow(String folder, String beginning) {
        store.delete(below(folder).stream()
                .filter(rest -> rest.startsWith(beginning))
                .map(folder::concat)
                .toList());
    }

    private List<String> below(String folder) {
        return store.list(folder, Integer.MAX_VALUE).stream()
                .map(found -> found.location().substring(folder.length()))
                .toList();
    }

    private static TreePMap<String, Boolean> setOf(Stream<String> texts) {
        return TreePMap.from(texts.distinct().collect(Collectors.toMap(text -> text, _ -> true)));
    }
}
