package io.tidemark.format.key;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Replaces characters in UTF-8 without decoding it. */
final class Replacements {
    /** Two bytes can become three characters of two each. */
    static final int MOST_GROWTH = 3;

    private static final byte REMOVED = -1;

    private final byte[] ascii = new byte[128];
    /** The bytes of each other character as a number, in order. */
    private final int[] characters;

    private final byte[][] replacements;

    /** @param words each is a character and then what replaces it. One of ASCII gets at most one of ASCII. */
    Replacements(Stream<String> words) {
        IntStream.range(0, ascii.length).forEach(i -> ascii[i] = (byte) i);
        Map<Integer, byte[]> others = new TreeMap<>();
        words.map(word -> word.getBytes(StandardCharsets.UTF_8)).forEach(word -> {
            int length = lengthAt(word, 0, word.length);
            if (length == 1) {
                ascii[word[0]] = word.length == 1 ? REMOVED : word[1];
            } else {
                others.put(numberAt(word, 0, length), Arrays.copyOfRange(word, length, word.length));
            }
        });
        characters = others.keySet().stream().mapToInt(Integer::intValue).toArray();
        replacements = others.values().toArray(byte[][]::new);
    }

    /** Writes from the target's start, and returns the length. */
    int apply(byte[] text, int start, int end, byte[] target) {
        int size = 0;
        for (int at = start; at < end; ) {
            if (text[at] >= 0) {
                byte replacement = ascii[text[at++]];
                target[size] = replacement;
                size += replacement == REMOVED ? 0 : 1;
                continue;
            }
            int length = lengthAt(text, at, end);
            int found = Arrays.binarySearch(characters, numberAt(text, at, length));
            int added = found < 0 ? length : replacements[found].length;
            System.arraycopy(found < 0 ? text : replacements[found], found < 0 ? at : 0, target, size, added);
            size += added;
            at += length;
        }
        return size;
    }

    /** As far as the bytes that the first announces are there. */
    static int lengthAt(byte[] text, int at, int end) {
        int announced = Integer.numberOfLeadingZeros(~(text[at] << 24));
        int length = 1;
        while (length < Math.min(announced, Integer.BYTES) && at + length < end && (text[at + length] & 0xC0) == 0x80) {
            length++;
        }
        return length;
    }

    private static int numberAt(byte[] text, int at, int length) {
        int number = 0;
        for (int i = at; i < at + length; i++) {
            number = number << Byte.SIZE | (text[i] & 0xFF);
        }
        return number;
    }
}
