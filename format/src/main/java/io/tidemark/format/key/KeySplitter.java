package io.tidemark.format.key;

import io.tidemark.format.schema.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Turns a key that has a whole text into one key for each of its words or trigrams. For one thread. */
public final class KeySplitter {
    private final TextParts parts;
    private final int place;
    private final boolean last;
    /** What comes before the text, the text, and the rest. */
    private KeyBatch pieces = new KeyBatch(new byte[0], new int[1], 0);

    private int textStart;
    private int textEnd;
    private boolean needsStandIn;

    private KeySplitter(TextFunction function, int place, boolean last) {
        this.parts = new TextParts(function);
        this.place = place;
        this.last = last;
    }

    /** Null if no term splits. */
    public static @Nullable KeySplitter of(Map<Integer, List<TextFunction>> functions, int terms) {
        for (Map.Entry<Integer, List<TextFunction>> term : functions.entrySet()) {
            TextFunction outermost = term.getValue().get(term.getValue().size() - 1);
            if (outermost.splits()) {
                return new KeySplitter(outermost, term.getKey(), term.getKey() == terms - 1);
            }
        }
        return null;
    }

    /** Call it after each term of a key has been put into the buffer. */
    public void afterTerm(int term, KeyBuffer keys) {
        int length = keys.sizeInBytes() - keys.batch().offsets()[keys.count()];
        textStart = term == place - 1 ? length : textStart;
        textEnd = term == place ? length : textEnd;
    }

    /** Takes the unfinished key out of the buffer. */
    public void take(KeyBuffer keys) {
        KeyBatch all = keys.batch();
        byte[] key = Arrays.copyOfRange(all.bytes(), all.offsets()[all.count()], keys.sizeInBytes());
        pieces = new KeyBatch(key, new int[] {0, textStart, textEnd, key.length}, 3);
        keys.discardUnfinished();
        byte[] text = new KeyReader(key, textStart).next(Type.Primitive.BINARY, last) instanceof byte[] bytes
                ? bytes
                : new byte[0];
        parts.begin(text, 0, text.length);
        needsStandIn = place > 0;
    }

    /** Behind another term, a text with no part gets a null, so that the first terms find its row. */
    public boolean putNext(KeyBuffer keys) {
        boolean more = parts.next();
        if (!more && !needsStandIn) {
            return false;
        }
        needsStandIn = false;
        keys.putEncoded(pieces, 0);
        if (more) {
            parts.putInto(keys, last);
        } else {
            keys.putNull(last);
        }
        keys.putEncoded(pieces, 2);
        return true;
    }
}
