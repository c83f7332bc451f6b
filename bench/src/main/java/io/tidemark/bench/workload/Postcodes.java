package io.tidemark.bench.workload;

import java.math.BigInteger;
import java.util.function.LongConsumer;

/**
 * Gives each row a UK-style postcode (1.8 million of them, Zipf 0.8, 1% null), and lists the rows of a postcode without
 * a search. Row serials are shuffled into slots, an epoch at a time, and each postcode owns a range of slots.
 */
public final class Postcodes {
    public static final int COUNT = 1_800_000;
    public static final int PER_SECTOR = 150;
    public static final int NULL = -1;

    private static final int EPOCH_BITS = 24;
    private static final int SLOTS = 1 << EPOCH_BITS;
    private static final int FILLED_SLOTS = SLOTS - SLOTS / 100;
    private static final double LOWEST_ROOT = StrictMath.pow(0.5, 0.2);
    private static final double ROOT_STEP = (StrictMath.pow(COUNT + 0.5, 0.2) - LOWEST_ROOT) / FILLED_SLOTS;
    // Scatters popular postcodes over the country.
    private static final long SCATTER = 1_112_471;
    private static final long GATHER =
            BigInteger.valueOf(SCATTER).modInverse(BigInteger.valueOf(COUNT)).longValue();
    private static final String LETTERS = "ABDEFGHJLNPQRSTUWXYZ";

    private final long seed;

    Postcodes(long seed) {
        this.seed = seed;
    }

    /** The number of a row's postcode, or {@link #NULL}. */
    public int of(long serial) {
        int slot = (int) shuffle(serial >>> EPOCH_BITS).forward(serial & (SLOTS - 1));
        return slot >= FILLED_SLOTS ? NULL : ofRank(rank(slot));
    }

    /** The commonest has rank 0. */
    public static int ofRank(int rank) {
        return (int) (rank * SCATTER % COUNT);
    }

    /** The rank of the postcode that about this share of all rows have. */
    public static int rankWithShare(double share) {
        return (int) Math.min(COUNT - 1, StrictMath.pow(5 * ROOT_STEP * SLOTS * share, -1.25));
    }

    /** Visits the serials below {@code end} that have this postcode. */
    public void forEachSerial(int postcode, long end, LongConsumer visitor) {
        int rank = (int) (postcode * GATHER % COUNT);
        int from = postcode == NULL ? FILLED_SLOTS : firstSlot(rank);
        int to = postcode == NULL ? SLOTS : firstSlot(rank + 1);
        for (long epoch = 0; epoch << EPOCH_BITS < end; epoch++) {
            Permutation shuffle = shuffle(epoch);
            for (int slot = from; slot < to; slot++) {
                long serial = epoch << EPOCH_BITS | shuffle.backward(slot);
                if (serial < end) {
                    visitor.accept(serial);
                }
            }
        }
    }

    public static String text(int postcode) {
        int unit = postcode % PER_SECTOR;
        return sectorText(postcode / PER_SECTOR) + LETTERS.charAt(unit % 20) + LETTERS.charAt(unit / 20 * 2);
    }

    /** Such as {@code "BD12 3"}: the start of the sector's postcodes, and of no others. */
    public static String sectorText(int sector) {
        int area = sector / 100;
        return "" + LETTERS.charAt(area % 20) + LETTERS.charAt(area / 20 * 3) + (1 + sector / 4 % 25) + ' '
                + (1 + sector % 4);
    }

    private Permutation shuffle(long epoch) {
        return new Permutation(Mix.hash(seed, epoch), EPOCH_BITS / 2);
    }

    /** The inverse of the distribution function, which for an exponent of 0.8 is a fifth power. */
    private static int rank(int slot) {
        double root = LOWEST_ROOT + (slot + 0.5) * ROOT_STEP;
        double square = root * root;
        return (int) (square * square * root - 0.5);
    }

    private static int firstSlot(int rank) {
        int low = 0;
        int high = FILLED_SLOTS;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (rank(middle) < rank) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
