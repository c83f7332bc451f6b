package io.tidemark.timeline.state;

import io.tidemark.timeline.state.packed.TextIndex;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/**
 * A choice of files that a page can make with no need to decode them.
 *
 * @param places a new set with those of a page that pass the test, and perhaps others
 */
public record FileQuery(Predicate<DataFile> test, Function<FilePage, BitSet> places) {
    public static final FileQuery ANY = new FileQuery(_ -> true, page -> {
        BitSet all = new BitSet();
        all.set(0, page.files().count());
        return all;
    });

    public static final FileQuery NONE = new FileQuery(_ -> false, _ -> new BitSet(0));

    public static FileQuery with(FileTrait trait) {
        return new FileQuery(trait::isOf, page -> where(page, page.anyHas(trait), place -> page.has(place, trait)));
    }

    public static FileQuery without(FileTrait trait) {
        return new FileQuery(
                file -> !trait.isOf(file),
                page -> where(page, !page.files().allHave(trait), place -> !page.has(place, trait)));
    }

    public static FileQuery withId(LongPredicate wanted) {
        return new FileQuery(
                file -> wanted.test(file.id()), page -> where(page, true, place -> wanted.test(page.idAt(place))));
    }

    /** Leaves out most files whose binding another has too. */
    public static FileQuery ofEachBinding() {
        return new FileQuery(
                _ -> true,
                page -> page.expired().isEmpty()
                        ? page.files().places(page.files()::beginsABinding)
                        : ANY.places.apply(page));
    }

    /** Each query searches every page's index, so ask for many locations at once. */
    public static FileQuery locatedAt(Set<String> locations) {
        TextIndex.Wanted wanted = new TextIndex.Wanted(locations);
        return new FileQuery(file -> locations.contains(file.source().location()), page -> {
            BitSet places = page.files().placesAt(wanted);
            for (int place = places.nextSetBit(0); place >= 0; place = places.nextSetBit(place + 1)) {
                places.set(place, locations.contains(page.files().location(place)));
            }
            return places;
        });
    }

    public static FileQuery in(Folders folders) {
        byte[] common = folders.common().getBytes(StandardCharsets.UTF_8);
        return new FileQuery(
                file -> folders.has(Folders.of(file.source().location())),
                page -> page.files().placesInFolders(common, folders::has));
    }

    /** Of a followed table's live files. */
    public static FileQuery inPartition(String partition, TableState state) {
        TextIndex.Wanted wanted = new TextIndex.Wanted(List.of(partition));
        return new FileQuery(
                file -> state.provenanceOf(file.id()) instanceof Provenance known
                        && known.partition().equals(partition),
                page -> page.files().placesIn(wanted));
    }

    /** @param test if a file passes it, so must {@linkplain FileDeletes#worseWith the worst of its page}, at the earliest time or at the latest */
    public static FileQuery withDeletes(Predicate<FileDeletes> test) {
        return new FileQuery(
                file -> file.vector() != null && test.test(FileDeletes.of(file)), page -> page.placesWithDeletes(test));
    }

    public static FileQuery withVectorIn(Set<String> objects) {
        return new FileQuery(
                file -> file.vector() instanceof VectorRef vector
                        && objects.contains(vector.slice().location()),
                page -> page.anyHas(FileTrait.WITH_VECTOR) ? page.files().placesWithVectorIn(objects) : new BitSet(0));
    }

    /** Below both limits. */
    public static FileQuery smallerThan(long rows, long bytes) {
        return new FileQuery(
                file -> file.rows() < rows && file.source().size() < bytes,
                page -> where(
                        page,
                        page.files().mayHaveSmaller(rows, bytes),
                        place -> page.files().isSmaller(place, rows, bytes)));
    }

    public static FileQuery removedThrough(long instant) {
        return new FileQuery(
                file -> file.removed() && file.removedAt() <= instant,
                page -> where(page, page.anyHas(FileTrait.REMOVED), place -> page.removedAt(place) <= instant));
    }

    /** The other is asked only of the pages in which this one finds something. */
    public FileQuery and(FileQuery other) {
        return new FileQuery(test.and(other.test), page -> {
            BitSet both = places.apply(page);
            if (!both.isEmpty()) {
                both.and(other.places.apply(page));
            }
            return both;
        });
    }

    public FileQuery or(FileQuery other) {
        return new FileQuery(test.or(other.test), page -> {
            BitSet either = places.apply(page);
            either.or(other.places.apply(page));
            return either;
        });
    }

    private static BitSet where(FilePage page, boolean possible, IntPredicate test) {
        return possible ? page.files().places(test) : new BitSet(0);
    }
}
