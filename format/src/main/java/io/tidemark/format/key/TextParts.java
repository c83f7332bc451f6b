package io.tidemark.format.key;

import io.tidemark.format.schema.RawText;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Walks the words or the trigrams of a text in UTF-8. For one thread. */
public final class TextParts {
    public static final int TRIGRAM = 3;

    /** A listed part takes fifty times its bytes, and a search needs only a few. */
    public static final int MOST_LISTED = 1024;

    /** Letters, marks and decimal digits. The table is frozen, as those of {@link TextFunction} are. */
    private static final class WordCharacters {
        static final BitSet OF_UNICODE_16 = new BitSet();

        static {
            TextFunction.table("word-16.txt")
                    .map(range -> range.split("-", 2))
                    .forEach(ends ->
                            OF_UNICODE_16.set(Integer.parseInt(ends[0], 16), Integer.parseInt(ends[1], 16) + 1));
        }
    }

    private final boolean words;
    private byte[] text = {};
    private int limit;
    private int start;
    private int end;

    TextParts(TextFunction function) {
        this.words = function == TextFunction.WORDS_16;
    }

    /** The first ones in order, and equal ones too, of a text that the function has replaced the characters of. */
    public static List<Object> of(TextFunction function, Object text) {
        byte[] bytes = RawText.bytesOf(text);
        TextParts parts = new TextParts(function);
        List<Object> all = new ArrayList<>();
        for (parts.begin(bytes, 0, bytes.length); all.size() < MOST_LISTED && parts.next(); ) {
            all.add(RawText.orString(bytes, parts.start, parts.end - parts.start));
        }
        return all;
    }

    void begin(byte[] bytes, int from, int to) {
        text = bytes;
        limit = to;
        start = from;
        end = from;
    }

    boolean next() {
        return words ? nextWord() : nextTrigram();
    }

    void putInto(KeyBuffer keys, boolean last) {
        keys.putBytes(text, start, end - start, last);
    }

    private boolean nextWord() {
        start = skip(end, false);
        end = skip(start, true);
        return start < end;
    }

    private boolean nextTrigram() {
        boolean first = start == end;
        for (int missing = first ? TRIGRAM : 1; missing > 0; missing--) {
            if (end == limit) {
                return false;
            }
            end += lengthAt(end);
        }
        start += first ? 0 : lengthAt(start);
        return true;
    }

    private int skip(int from, boolean inWord) {
        int at = from;
        while (at < limit && isInWord(at) == inWord) {
            at += lengthAt(at);
        }
        return at;
    }

    /** Bytes that are not UTF-8 are in none. */
    private boolean isInWord(int at) {
        if (text[at] >= 0) {
            return WordCharacters.OF_UNICODE_16.get(text[at]);
        }
        int length = lengthAt(at);
        int codePoint = text[at] & (0x7F >> length);
        for (int i = 1; i < length; i++) {
            codePoint = codePoint << 6 | (text[at + i] & 0x3F);
        }
        int shortest = codePoint < 0x80 ? 0 : codePoint < 0x800 ? 2 : codePoint < 0x10000 ? 3 : 4;
        return length == shortest
                && length == Integer.numberOfLeadingZeros(~(text[at] << 24))
                && WordCharacters.OF_UNICODE_16.get(codePoint);
    }

    private int lengthAt(int at) {
        return text[at] >= 0 ? 1 : Replacements.lengthAt(text, at, limit);
    }
}
