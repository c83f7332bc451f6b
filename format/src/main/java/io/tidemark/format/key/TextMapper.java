package io.tidemark.format.key;

import io.tidemark.core.Allowance;
import io.tidemark.format.schema.RawText;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Values;
import java.util.List;

/** Applies some functions to text, the first one first. For one thread. */
public final class TextMapper {
    private final Replacements[] steps;
    private final Allowance memory;
    private byte[] result = {};
    private byte[] spare = {};

    /** There must be at least one. */
    public TextMapper(List<TextFunction> functions, Allowance memory) {
        this.memory = memory;
        steps = functions.stream().map(TextFunction::replacements).toArray(Replacements[]::new);
    }

    /** Takes and gives a value of a {@code string} column. */
    public Object apply(Object text) {
        Values.check(Type.Primitive.STRING, text);
        byte[] bytes = RawText.bytesOf(text);
        int length = apply(bytes, 0, bytes.length);
        return RawText.orString(result, 0, length);
    }

    /** Appends the result for each of these keys of one text, none of them null, as a whole key. */
    public void putAll(KeyBatch texts, KeyBuffer keys, boolean last) {
        byte[] bytes = texts.bytes();
        int[] offsets = texts.offsets();
        for (int i = 0; i < texts.count(); i++) {
            int length = apply(bytes, offsets[i] + (bytes[offsets[i]] == 0 ? 1 : 0), offsets[i + 1]);
            keys.putBytes(result, 0, length, last);
            keys.endKey();
        }
    }

    private int apply(byte[] text, int start, int end) {
        int length = apply(steps[0], text, start, end);
        for (int i = 1; i < steps.length; i++) {
            length = apply(steps[i], result, 0, length);
        }
        return length;
    }

    private int apply(Replacements step, byte[] text, int start, int end) {
        int most = Math.multiplyExact(Replacements.MOST_GROWTH, end - start);
        byte[] target = spare.length < most ? memory.spend(most - spare.length, () -> new byte[most]) : spare;
        spare = result;
        result = target;
        return step.apply(text, start, end, target);
    }
}
