package io.tidemark.store;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.core.StoreFault;
import io.tidemark.core.TidemarkException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A folder or bucket that holds the backup of one cluster's history, and nothing else. It has the layout of a cluster
 * with a single store, so no copy of it knows the original's stores.
 *
 * <pre>layout/backup = envelope("TMBK", 1, json({"owner": {"claim": hex, "era": id}, "address": uri}))</pre>
 */
public final class BackupPlace {
    private static final String MARK = LayoutDescriptor.FOLDER + "backup";
    private static final Envelope FORMAT = new Envelope("TMBK", 1);
    private static final ObjectMapper JSON =
            new ObjectMapper().enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES);
    private static final Pattern BEFORE_A_PLAIN_FOLDER = Pattern.compile("(?<!:/?|:/{2})/(?=[^/=]+/)");
    private static final Set<String> LAYOUT = Set.of(MARK, LayoutDescriptor.CLAIM, LayoutDescriptor.DESCRIPTOR);

    /** Where a backup's mark would be, if the location were of a backup. Those objects all lie in folders that are no partitions. */
    public static Stream<String> possibleMarksAbove(String location) {
        return BEFORE_A_PLAIN_FOLDER
                .matcher(location)
                .results()
                .map(slash -> location.substring(0, slash.end()) + MARK);
    }

    /** A restored cluster and a trial have the original's claim, but another era. */
    public record Owner(String claim, String era) {
        public static Owner of(ObjectStore cluster, Scheduler scheduler) {
            return new Owner(
                    HexFormat.of().formatHex(cluster.get(LayoutDescriptor.CLAIM)),
                    new Eras(cluster, scheduler).currentId());
        }
    }

    /** @param address tells the backup from its copies */
    record Mark(Owner owner, String address) {}

    private final ObjectStore store;
    private final Mark mark;

    private BackupPlace(ObjectStore store, Owner owner) {
        this.store = store;
        this.mark = new Mark(owner, addressOf(store));
    }

    /** Throws {@code invalid}, and changes nothing, unless the place is empty or has this owner's backup. */
    public static BackupPlace take(ObjectStore store, Owner owner) {
        try {
            return takeIfFree(store, owner);
        } catch (TidemarkException e) {
            // No repeat brings a missing bucket or permission.
            throw StoreFault.is(StoreFault.Kind.DENIED, e)
                    ? ErrorCode.INVALID.error("Cannot back up into " + store.uriOf("") + ". " + e.getMessage(), e)
                    : e;
        }
    }

    private static BackupPlace takeIfFree(ObjectStore store, Owner owner) {
        BackupPlace place = new BackupPlace(store, owner);
        Optional<ObjectInfo> first = store.list("", 1).stream().findFirst();
        if (first.isEmpty()) {
            store.putIfAbsent(MARK, place.encodedMark());
        }
        Mark found = markOf(store)
                .orElseThrow(() -> first.isEmpty()
                        ? place.lostMark()
                        : place.refusal("it holds '" + first.get().location() + "', and is no backup"));
        place.requireOwn(found);
        if (!found.equals(place.mark)) {
            store.put(MARK, place.encodedMark());
        }
        return place;
    }

    public ObjectStore store() {
        return store;
    }

    /** Before each step that replaces or deletes something, since a backup may run for days. */
    public void requireStillOwn() {
        requireOwn(markOf(store).orElseThrow(this::lostMark));
    }

    /** No node starts on a copy until then. */
    public void complete() {
        requireStillOwn();
        store.putIfAbsent(LayoutDescriptor.CLAIM, HexFormat.of().parseHex(mark.owner.claim));
        store.putIfAbsent(LayoutDescriptor.DESCRIPTOR, LayoutDescriptor.ofASingleStore());
    }

    /** A node changes the store that it runs on. */
    public static void refuseToRunOn(ObjectStore main) {
        if (markOf(main).filter(found -> found.address.equals(addressOf(main))).isPresent()) {
            throw ErrorCode.INVALID.error("Cannot start on " + main.uriOf("")
                    + ": it is a backup, which a node would change. Start on a copy of it. To turn the backup itself"
                    + " into a cluster's store, delete " + main.uriOf(MARK) + ".");
        }
    }

    /** For a store that has no descriptor. */
    static void refuseIfUnfinished(ObjectStore main) {
        if (main.stat(MARK).isPresent()) {
            throw ErrorCode.INVALID.error("Cannot start on " + main.uriOf("")
                    + ": it holds a first backup that has not finished, or only a part of a backup");
        }
    }

    private void requireOwn(Mark found) {
        if (!found.owner.claim.equals(mark.owner.claim)) {
            throw refusal("it holds the backup of another cluster");
        }
        if (!store.list(LayoutDescriptor.FOLDER, LAYOUT.size() + 1).stream()
                .allMatch(object -> LAYOUT.contains(object.location()))) {
            throw refusal("a cluster has run on it");
        }
        if (!found.owner.era.equals(mark.owner.era)) {
            throw ofAnotherHistory("this cluster has been restored or copied since it was begun");
        }
    }

    public TidemarkException ofAnotherHistory(String sign) {
        return refusal(sign + ", so it may hold commits that the cluster lacks");
    }

    private TidemarkException refusal(String reason) {
        return ErrorCode.INVALID.error(
                "Cannot back up into " + store.uriOf("") + ": " + reason + ". Give an empty place.");
    }

    private TidemarkException lostMark() {
        return new DamagedObjectException(store.uriOf(MARK), "it has vanished during the backup");
    }

    private byte[] encodedMark() {
        try {
            return FORMAT.seal(JSON.writeValueAsBytes(mark));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Optional<Mark> markOf(ObjectStore store) {
        try {
            return Optional.of(JSON.readValue(
                    StandardCharsets.UTF_8
                            .decode(FORMAT.open(store.get(MARK), store.uriOf(MARK)))
                            .toString(),
                    Mark.class));
        } catch (MissingObjectException none) {
            return Optional.empty();
        } catch (IOException e) {
            throw new DamagedObjectException(store.uriOf(MARK), "it is not the mark of a backup", e);
        }
    }

    private static String addressOf(ObjectStore store) {
        String uri = store.uriOf("");
        if (!Locations.isFileUri(uri)) {
            return uri;
        }
        try {
            Path folder = Locations.pathOf(uri);
            return Files.exists(folder)
                    ? Locations.asFolder(folder.toRealPath().toUri().toString())
                    : uri;
        } catch (IOException e) {
            throw FolderPresence.away(uri, e.toString());
        }
    }
}
