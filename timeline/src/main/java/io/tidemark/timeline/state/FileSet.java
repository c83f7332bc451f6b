package io.tidemark.timeline.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.tidemark.format.tail.PartKeys;
import java.util.AbstractCollection;
import java.util.BitSet;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * Every file that has not expired, behind queries, which give files in id order. Read files through {@link TableState},
 * which brings their settled instant up to date.
 *
 * <p>Most files of a large table are packed in pages, and each query decodes those that it gives. So a list of its
 * results takes over ten times the heap that the table does.
 *
 * @param loose by id, the files that are in no page or have changed since they were packed
 * @param live totals of the files in the latest instant, dead rows included
 * @param stored totals of all the files
 * @param paged by first id, or null for none. Their ranges of ids do not overlap.
 * @param intakes by owner, or null for none
 */
public record FileSet(
        @JsonProperty("byId") TreePMap<Long, DataFile> loose,
        long nextId,
        Totals live,
        Totals stored,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable TreePMap<Long, FilePage> paged,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable TreePMap<Long, Intake> intakes) {
    /** A row's address has 32 bits for its file. The ids above these are for the commit that crosses the line, and for compaction. */
    public static final long MOST_IDS = 4_000_000_000L;

    public static final FileSet EMPTY =
            new FileSet(TreePMap.empty(), 0, new Totals(0, 0, 0), new Totals(0, 0, 0), null, null);

    public record Totals(int files, long rows, long bytes) {
        Totals plus(Totals more) {
            return new Totals(Math.addExact(files, more.files), rows + more.rows, bytes + more.bytes);
        }

        Totals minus(Totals some) {
            return new Totals(files - some.files, rows - some.rows, bytes - some.bytes);
        }

        Totals plus(int sign, DataFile file) {
            return new Totals(
                    files + sign,
                    rows + (long) sign * file.rows(),
                    bytes + sign * file.source().size());
        }
    }

    public FileSet {
        paged = paged == null || paged.isEmpty() ? null : paged;
        intakes = intakes == null || intakes.isEmpty() ? null : intakes;
    }

    /** Null once the file has expired. */
    public @Nullable DataFile find(long id) {
        DataFile file = loose.get(id);
        return file == null && pageOf(id) instanceof FilePage page ? page.fileAt(page.placeOf(id)) : file;
    }

    /** As the file would tell, with no need to decode it. Zero once it has expired. */
    public long removedAt(long id) {
        if (loose.get(id) instanceof DataFile file) {
            return file.removedAt();
        }
        return pageOf(id) instanceof FilePage page ? page.removedAt(page.placeOf(id)) : 0;
    }

    /** A pass over the whole table. Prefer a query that says what is wanted. */
    public Stream<DataFile> all() {
        return between(0, nextId);
    }

    /** Costs only as much as the caller takes. */
    public Stream<DataFile> newestFirst() {
        return newestFirst(FileQuery.ANY);
    }

    public Stream<DataFile> newestFirst(FileQuery query) {
        return walk(loose.descendingMap(), pages().descendingMap(), query.places(), true)
                .filter(query.test());
    }

    public Stream<DataFile> between(long fromId, long toId) {
        return between(fromId, toId, FileQuery.ANY);
    }

    public Stream<DataFile> between(long fromId, long toId, FileQuery query) {
        Function<FilePage, BitSet> inRange = page -> {
            BitSet places = query.places().apply(page);
            if (!places.isEmpty()) {
                places.clear(0, page.placeFrom(fromId));
                places.clear(page.placeFrom(toId), PackedFiles.MOST_FILES);
            }
            return places;
        };
        return walk(loose.subMap(fromId, toId), pagesBetween(fromId, toId), inRange, false)
                .filter(query.test());
    }

    public Stream<DataFile> matching(FileQuery query) {
        return walk(loose, pages(), query.places(), false).filter(query.test());
    }

    public Stream<DataFile> with(FileTrait trait) {
        return matching(FileQuery.with(trait));
    }

    /** As {@link FileQuery#withDeletes}, of the files in the latest instant, in no stated order. It decodes none. */
    public Stream<FileDeletes> liveDeletes(Predicate<FileDeletes> test) {
        return Stream.concat(
                loose.values().stream()
                        .filter(file -> file.vector() != null && !file.removed())
                        .map(FileDeletes::of)
                        .filter(test),
                pages().values().stream().flatMap(page -> {
                    BitSet places = page.placesWithDeletes(test);
                    if (!places.isEmpty()) {
                        places.andNot(outdatedIn(page));
                    }
                    return places.stream()
                            .filter(place -> !page.has(place, FileTrait.REMOVED))
                            .mapToObj(page::deletesAt);
                }));
    }

    /** The objects that hold the files' vectors, some of them several times. It decodes no file. */
    public Stream<String> vectorObjects() {
        return Stream.concat(
                loose.values().stream()
                        .map(DataFile::vector)
                        .filter(Objects::nonNull)
                        .map(vector -> vector.slice().location()),
                pages().values().stream()
                        .filter(page -> page.files().anyHas(FileTrait.WITH_VECTOR))
                        .flatMap(page -> page.files().vectorObjects(outdatedIn(page))));
    }

    private BitSet outdatedIn(FilePage page) {
        BitSet places = new BitSet();
        page.expired().forEach(places::set);
        loose.subMap(page.firstId(), page.endId()).keySet().stream()
                .mapToInt(page::placeOf)
                .filter(place -> place >= 0)
                .forEach(places::set);
        return places;
    }

    /** A file that was taken in again has several lives, each under its own id. */
    public Stream<DataFile> locatedAt(String location) {
        return matching(FileQuery.locatedAt(Set.of(location)));
    }

    /** The files that no instant from the horizon on has. */
    public List<Long> idsRemovedThrough(long horizon) {
        return matching(FileQuery.removedThrough(horizon)).map(DataFile::id).toList();
    }

    /** A view, whose size is known with no look at its files. */
    public Collection<DataFile> addedAt(long instant) {
        long fromId = firstIdFrom(instant);
        long toId = firstIdFrom(instant + 1);
        return new AbstractCollection<>() {
            @Override
            public Iterator<DataFile> iterator() {
                return between(fromId, toId).iterator();
            }

            @Override
            public int size() {
                return count(fromId, toId);
            }
        };
    }

    /** How many files there are from one id up to another. */
    public int count(long fromId, long toId) {
        int count = loose.subMap(fromId, toId).size();
        for (FilePage page : pagesBetween(fromId, toId).values()) {
            long from = Math.max(fromId, page.firstId());
            long to = Math.min(toId, page.endId());
            int first = page.placeFrom(from);
            int end = page.placeFrom(to);
            count += end - first - page.expired().subSet(first, end).size();
            if (loose.ceilingKey(from) instanceof Long changed && changed < to) {
                count -= loose.subMap(from, to).size();
            }
        }
        return count;
    }

    /** Gives each range of ids with no file, from its first id up to its end. */
    public void forEachGap(long fromId, long toId, BiConsumer<Long, Long> gaps) {
        long next = fromId;
        for (FilePage page : pagesBetween(fromId, toId).values()) {
            boolean full = page.endId() - page.firstId() == page.remaining();
            for (int place = 0; place < (full ? 1 : page.files().count()); place++) {
                if (!page.hasExpired(place)) {
                    forEachLooseGap(next, Math.min(toId, page.idAt(place)), gaps);
                    next = Math.max(next, full ? page.endId() : page.idAt(place) + 1);
                }
            }
        }
        forEachLooseGap(next, toId, gaps);
    }

    private void forEachLooseGap(long fromId, long toId, BiConsumer<Long, Long> gaps) {
        for (long next = fromId; next < toId; ) {
            long end = Math.min(toId, Objects.requireNonNullElse(loose.ceilingKey(next), toId));
            if (next < end) {
                gaps.accept(next, end);
            }
            next = end + 1;
        }
    }

    public Stream<DataFile> addedAfter(long instant) {
        return between(firstIdFrom(instant + 1), nextId);
    }

    /** Null for a part of deletes, or once the file has expired. */
    public @Nullable DataFile addedBy(PartKeys part) {
        DataFile next = firstFrom(firstId(file -> file.compareWith(part) >= 0));
        return next != null && next.compareWith(part) == 0 ? next : null;
    }

    private long firstIdFrom(long instant) {
        return firstId(file -> file.addedAt() >= instant);
    }

    /** Ids rise with the instants that add them, and with the parts of a commit. */
    private long firstId(Predicate<DataFile> reached) {
        long low = 0;
        long high = nextId;
        // Most searches are for a recent file, and then need no page.
        long middle = paged == null
                ? high >>> 1
                : Math.min(paged.lastEntry().getValue().endId(), high - 1);
        for (; low < high; middle = (low + high) >>> 1) {
            DataFile next = firstFrom(middle);
            if (next == null || reached.test(next)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    private @Nullable DataFile firstFrom(long id) {
        if (paged != null && id < paged.lastEntry().getValue().endId()) {
            return between(id, nextId).findFirst().orElse(null);
        }
        Map.Entry<Long, DataFile> next = loose.ceilingEntry(id);
        return next == null ? null : next.getValue();
    }

    public FileSet add(DataFile file) {
        return with(loose.plus(file.id(), file), file.id() + 1, live.plus(1, file), stored.plus(1, file), paged);
    }

    public FileSet replace(DataFile file) {
        return withLoose(loose.plus(file.id(), file));
    }

    public FileSet remove(long id, long instant) {
        DataFile file = Objects.requireNonNull(find(id));
        return with(loose.plus(id, file.withRemovedAt(instant)), nextId, live.plus(-1, file), stored, paged);
    }

    /** Removes live files, and leaves those that are packed so. */
    public FileSet removePacked(List<Long> ids, long instant) {
        FileSet left = this;
        Totals gone = EMPTY.live;
        Map<Long, BitSet> placesByPage = new TreeMap<>();
        for (long id : ids) {
            if (!loose.containsKey(id) && pageOf(id) instanceof FilePage page) {
                placesByPage.computeIfAbsent(page.firstId(), _ -> new BitSet()).set(page.placeOf(id));
                gone = gone.plus(page.files().totalsAt(page.placeOf(id)));
            } else {
                left = left.remove(id, instant);
            }
        }
        TreePMap<Long, FilePage> pages = pages();
        for (Map.Entry<Long, BitSet> places : placesByPage.entrySet()) {
            pages = put(
                    pages, Objects.requireNonNull(pages.get(places.getKey())).removing(places.getValue(), instant));
        }
        return with(left.loose, nextId, left.live.minus(gone), stored, pages);
    }

    public FileSet expire(DataFile file) {
        TreePMap<Long, FilePage> left = pageOf(file.id()) instanceof FilePage page
                ? put(pages(), page.expiring(page.placeOf(file.id())))
                : paged;
        return with(loose.minus(file.id()), nextId, live, stored.plus(-1, file), left);
    }

    public TreePMap<Long, FilePage> pages() {
        return paged == null ? TreePMap.empty() : paged;
    }

    /** Those whose range has an id from the one up to the other. */
    public TreePMap<Long, FilePage> pagesBetween(long fromId, long toId) {
        if (paged == null || fromId >= toId) {
            return TreePMap.empty();
        }
        Map.Entry<Long, FilePage> first = paged.floorEntry(fromId);
        return paged.subMap(first != null && first.getValue().endId() > fromId ? first.getKey() : fromId, toId);
    }

    /** Whether a page still has the path of an expired file. */
    public boolean keepsExpiredPaths() {
        return pages().values().stream().anyMatch(page -> !page.expired().isEmpty());
    }

    /** Puts a page in the place of others. It was packed from an earlier state, so what has happened since then stays. */
    public FileSet packing(FilePage page, Collection<Long> replacedFirstIds) {
        TreePMap<Long, DataFile> changed = loose;
        FilePage current = page;
        Map<Long, BitSet> removals = new TreeMap<>();
        for (int place = 0; place < page.files().count(); place++) {
            long id = page.idAt(place);
            long removal = removedAt(id);
            if (removal == 0) {
                current = current.expiring(place);
            } else if (loose.get(id) instanceof DataFile file) {
                changed = file.equals(page.fileAt(place)) ? changed.minus(id) : changed;
            } else if (removal != page.removedAt(place)) {
                removals.computeIfAbsent(removal, _ -> new BitSet()).set(place);
            }
        }
        for (Map.Entry<Long, BitSet> removal : removals.entrySet()) {
            current = current.removing(removal.getValue(), removal.getKey());
        }
        return with(changed, nextId, live, stored, put(pages().minusAll(replacedFirstIds), current));
    }

    public FileSet withLoose(TreePMap<Long, DataFile> same) {
        return with(same, nextId, live, stored, paged);
    }

    /** Every page that a checkpoint must keep. */
    public Stream<FilePage> everyPage() {
        return Stream.concat(
                pages().values().stream(),
                allIntakes().values().stream().flatMap(intake -> intake.pages().values().stream()));
    }

    public FileSet withEachPage(UnaryOperator<FilePage> change) {
        return new FileSet(
                loose,
                nextId,
                live,
                stored,
                withEach(pages(), change),
                withEach(allIntakes(), intake -> new Intake(intake.plan(), withEach(intake.pages(), change))));
    }

    public @Nullable Intake intakeOf(long owner) {
        return allIntakes().get(owner);
    }

    public TreePMap<Integer, FilePage> stagedBy(long owner) {
        return intakeOf(owner) instanceof Intake intake ? intake.pages() : TreePMap.empty();
    }

    public FileSet staging(long owner, Intake intake) {
        return new FileSet(loose, nextId, live, stored, paged, allIntakes().plus(owner, intake));
    }

    public FileSet keepingIntakes(Predicate<Long> ofOwner) {
        return intakes == null
                ? this
                : new FileSet(
                        loose,
                        nextId,
                        live,
                        stored,
                        paged,
                        intakes.minusAll(intakes.keySet().stream()
                                .filter(ofOwner.negate())
                                .toList()));
    }

    /** Gives the next ids to the files of an intake's first pages, and ends it. */
    public FileSet adopting(long owner, int pageCount, long instant, long foldedThrough) {
        FileSet grown = keepingIntakes(other -> other != owner);
        for (FilePage page : stagedBy(owner).headMap(pageCount).values()) {
            Totals added = page.files().totals();
            grown = grown.with(
                    loose,
                    grown.nextId + added.files,
                    grown.live.plus(added),
                    grown.stored.plus(added),
                    put(grown.pages(), page.adopted(grown.nextId, instant, foldedThrough)));
        }
        return grown;
    }

    private TreePMap<Long, Intake> allIntakes() {
        return intakes == null ? TreePMap.empty() : intakes;
    }

    private static <K, V> TreePMap<K, V> withEach(TreePMap<K, V> map, UnaryOperator<V> change) {
        TreeMap<K, V> changed = new TreeMap<>(map);
        changed.replaceAll((_, value) -> change.apply(value));
        return TreePMap.fromSortedMap(changed);
    }

    /** What a file's page has of its origin. */
    public @Nullable Provenance packedProvenance(long id) {
        return pageOf(id) instanceof FilePage page ? page.files().provenance(page.placeOf(id)) : null;
    }

    private FileSet with(
            TreePMap<Long, DataFile> newLoose,
            long newNextId,
            Totals newLive,
            Totals newStored,
            @Nullable TreePMap<Long, FilePage> newPages) {
        return new FileSet(newLoose, newNextId, newLive, newStored, newPages, intakes);
    }

    private @Nullable FilePage pageOf(long id) {
        Map.Entry<Long, FilePage> floor = paged == null ? null : paged.floorEntry(id);
        return floor != null && floor.getValue().placeOf(id) >= 0 ? floor.getValue() : null;
    }

    private static TreePMap<Long, FilePage> put(TreePMap<Long, FilePage> pages, FilePage page) {
        return page.remaining() == 0 ? pages.minus(page.firstId()) : pages.plus(page.firstId(), page);
    }

    private static Stream<DataFile> walk(
            Map<Long, DataFile> loose,
            Map<Long, FilePage> pages,
            Function<FilePage, BitSet> places,
            boolean descending) {
        return pages.isEmpty()
                ? loose.values().stream()
                : StreamSupport.stream(
                        new FileWalk(loose.values().iterator(), pages.values().iterator(), places, descending), false);
    }
}
