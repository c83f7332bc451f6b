package io.tidemark.timeline.state.packed;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Collection;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Finds the places that may have some texts.
 *
 * <pre>index = ascending {@link Numbers}, each 21 bits of a text's hash and then 11 of its place</pre>
 */
public final class TextIndex {
    private static final int PLACE_BITS = 11;
    private static final int HASH_BITS = 21;
    public static final int MOST_PLACES = 1 << PLACE_BITS;

    /** For more texts than this, one pass over an index is quicker than a search for each. */
    private static final int MOST_SEARCHES = 32;

    private final Numbers entries;

    /** Texts that are hashed once, for many indexes. */
    public static final class Wanted {
        private final int[] hashes;
        private final BitSet many = new BitSet();

        public Wanted(Collection<String> texts) {
            hashes = texts.stream().mapToInt(TextIndex::hash).toArray();
            if (hashes.length > MOST_SEARCHES) {
                IntStream.of(hashes).forEach(many::set);
            }
        }
    }

    /** Moves the position of the little-endian buffer past the index. */
    public TextIndex(ByteBuffer bytes) {
        entries = new Numbers(bytes);
    }

    public static void write(ByteArrayOutputStream out, IntStream places, IntFunction<String> texts) {
        Numbers.write(
                out,
                places.mapToLong(place -> (long) hash(texts.apply(place)) << PLACE_BITS | place)
                        .sorted()
                        .toArray());
    }

    public BitSet placesOf(Wanted wanted) {
        BitSet places = new BitSet(0);
        if (wanted.hashes.length > MOST_SEARCHES) {
            for (int i = 0; i < entries.count(); i++) {
                if (wanted.many.get(hashAt(i))) {
                    places.set(placeAt(i));
                }
            }
            return places;
        }
        for (int hash : wanted.hashes) {
            for (int i = entries.firstFrom((long) hash << PLACE_BITS); i < entries.count() && hashAt(i) == hash; i++) {
                places.set(placeAt(i));
            }
        }
        return places;
    }

    private int hashAt(int entry) {
        return (int) (entries.get(entry) >>> PLACE_BITS);
    }

    private int placeAt(int entry) {
        return entries.getInt(entry) & (MOST_PLACES - 1);
    }

    /** Java specifies a string's hash code, so it can be stored. */
    private static int hash(String text) {
        return (text.hashCode() * 0x9e3779b1) >>> (Integer.SIZE - HASH_BITS);
    }
}
