package io.tidemark.format.vector;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** An immutable list of numbers that are not negative. Each takes as many bits as its distance from its least neighbour needs. */
final class PackedLongs {
    static final PackedLongs EMPTY = new Builder().build();

    private static final int PER_BLOCK = 1024;
    private static final int BYTES_AROUND_A_BLOCK = 56;

    private final Block[] blocks;
    private final int size;

    private PackedLongs(Block[] blocks, int size) {
        this.blocks = blocks;
        this.size = size;
    }

    int size() {
        return size;
    }

    long get(int index) {
        return blocks[index / PER_BLOCK].get(index % PER_BLOCK);
    }

    /** 0 if it is empty. */
    long least() {
        return Arrays.stream(blocks).mapToLong(block -> block.least).min().orElse(0);
    }

    long memoryBytes() {
        return Arrays.stream(blocks)
                .mapToLong(block -> BYTES_AROUND_A_BLOCK + (long) block.words.length * Long.BYTES)
                .sum();
    }

    /** A builder that has the first numbers of this list, and shares their memory. */
    Builder startingWith(int count) {
        Builder builder = new Builder();
        builder.closed.addAll(Arrays.asList(blocks).subList(0, count / PER_BLOCK));
        for (int i = builder.size(); i < count; i++) {
            builder.add(get(i));
        }
        return builder;
    }

    static final class Builder {
        private final List<Block> closed = new ArrayList<>();
        private long[] open = new long[4];
        private int inOpen;

        int size() {
            return closed.size() * PER_BLOCK + inOpen;
        }

        void add(long value) {
            if (inOpen == open.length) {
                open = Arrays.copyOf(open, 4 * inOpen);
            }
            open[inOpen++] = value;
            if (inOpen == PER_BLOCK) {
                closed.add(new Block(open, inOpen));
                inOpen = 0;
            }
        }

        PackedLongs build() {
            Block[] blocks = closed.toArray(new Block[closed.size() + (inOpen > 0 ? 1 : 0)]);
            if (inOpen > 0) {
                blocks[closed.size()] = new Block(open, inOpen);
            }
            return new PackedLongs(blocks, size());
        }
    }

    private static final class Block {
        private final long least;
        private final int width;
        private final long[] words;

        Block(long[] values, int count) {
            long low = Long.MAX_VALUE;
            long high = 0;
            for (int i = 0; i < count; i++) {
                low = Math.min(low, values[i]);
                high = Math.max(high, values[i]);
            }
            least = low;
            width = Long.SIZE - Long.numberOfLeadingZeros(high - low);
            words = new long[(count * width + Long.SIZE - 1) / Long.SIZE];
            for (int i = 0; i < count && width > 0; i++) {
                int word = i * width / Long.SIZE;
                int shift = i * width % Long.SIZE;
                words[word] |= (values[i] - least) << shift;
                if (shift + width > Long.SIZE) {
                    words[word + 1] = (values[i] - least) >>> (Long.SIZE - shift);
                }
            }
        }

        long get(int index) {
            if (width == 0) {
                return least;
            }
            int word = index * width / Long.SIZE;
            int shift = index * width % Long.SIZE;
            long bits = words[word] >>> shift;
            if (shift + width > Long.SIZE) {
                bits |= words[word + 1] << (Long.SIZE - shift);
            }
            return least + (bits & ((1L << width) - 1));
        }
    }
}
