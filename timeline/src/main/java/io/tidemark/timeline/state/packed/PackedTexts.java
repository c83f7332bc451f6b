package io.tidemark.timeline.state.packed;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.stream.Stream;

/** A list that keeps its elements as {@link Texts}, for names that may be as many as a table's files. It only grows at its end. */
public final class PackedTexts extends AbstractList<String> implements RandomAccess {
    private static final int TEXTS_PER_BLOCK = 2048;

    private final List<Texts> blocks = new ArrayList<>();
    private final List<String> last = new ArrayList<>();

    public static PackedTexts of(Stream<String> texts) {
        PackedTexts packed = new PackedTexts();
        texts.forEachOrdered(packed::add);
        return packed;
    }

    @Override
    public boolean add(String text) {
        last.add(text);
        if (last.size() == TEXTS_PER_BLOCK) {
            ByteArrayOutputStream block = new ByteArrayOutputStream();
            Texts.write(block, last.size(), last::get);
            blocks.add(new Texts(ByteBuffer.wrap(block.toByteArray()).order(ByteOrder.LITTLE_ENDIAN)));
            last.clear();
        }
        return true;
    }

    @Override
    public String get(int place) {
        int block = Objects.checkIndex(place, size()) / TEXTS_PER_BLOCK;
        return block == blocks.size()
                ? last.get(place % TEXTS_PER_BLOCK)
                : Objects.requireNonNull(blocks.get(block).get(place % TEXTS_PER_BLOCK));
    }

    @Override
    public int size() {
        return blocks.size() * TEXTS_PER_BLOCK + last.size();
    }
}
