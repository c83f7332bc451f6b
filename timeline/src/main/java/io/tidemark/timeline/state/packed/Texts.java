package io.tidemark.timeline.state.packed;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Texts, each distinct one kept once. Those of one length with their slashes in the same places share a template, and keep
 * only the bytes in which they differ: half a byte where all have a hex digit. So a path costs little more than its UUID.
 *
 * <pre>
 * texts    = codes firsts starts group*    three columns of {@link Numbers}
 * codes    by place: 0 for null, or else the number of its text, from 1
 * firsts   by group: the number of its first text
 * starts   where each group's template and its differences start, and then the end of all
 * group    = template differences
 * template UTF-8, with 0xFE for any hex digit and 0xFF for any byte
 * </pre>
 */
public final class Texts {
    private static final byte ANY_DIGIT = (byte) 0xfe;
    private static final byte ANY_BYTE = (byte) 0xff;
    private static final String DIGITS = "0123456789abcdef";

    private final ByteBuffer bytes;
    private final Numbers codes;
    private final Numbers firsts;
    private final Numbers starts;
    private final int start;

    /** Moves the position of the little-endian buffer past the column. */
    public Texts(ByteBuffer bytes) {
        this.bytes = bytes;
        codes = new Numbers(bytes);
        firsts = new Numbers(bytes);
        starts = new Numbers(bytes);
        start = bytes.position();
        bytes.position(start + starts.getInt(starts.count() - 1));
    }

    public static void write(ByteArrayOutputStream out, int count, IntFunction<@Nullable String> values) {
        Map<BitSet, Group> byShape = new LinkedHashMap<>();
        Map<String, Member> distinct = new HashMap<>();
        Member[] members = new Member[count];
        for (int place = 0; place < count; place++) {
            if (values.apply(place) instanceof String value) {
                members[place] = distinct.computeIfAbsent(value, _ -> {
                    byte[] text = value.getBytes(StandardCharsets.UTF_8);
                    return byShape.computeIfAbsent(shapeOf(text), _ -> new Group(text))
                            .add(text);
                });
            }
        }
        List<Group> groups = List.copyOf(byShape.values());
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        long[] starts = new long[2 * groups.size() + 1];
        for (int i = 0, next = 1; i < groups.size(); i++) {
            Group group = groups.get(i);
            group.first = next;
            next += group.texts.size();
            body.writeBytes(group.template);
            starts[2 * i + 1] = body.size();
            body.writeBytes(group.differences());
            starts[2 * i + 2] = body.size();
        }
        Numbers.write(out, count, place -> members[place] == null ? 0 : members[place].code());
        Numbers.write(out, groups.size(), group -> groups.get(group).first);
        Numbers.write(out, starts);
        out.writeBytes(body.toByteArray());
    }

    /** The same for equal texts. */
    public int code(int place) {
        return codes.getInt(place);
    }

    public @Nullable String get(int place) {
        int code = code(place);
        if (code == 0) {
            return null;
        }
        int group = firsts.firstFrom(code + 1L) - 1;
        byte[] template = templateOf(group);
        return filled(template, firstHalfOf(group) + (code - firsts.getInt(group)) * halvesOf(template));
    }

    /**
     * The codes of the texts whose part through their last slash is wanted. It passes over a group whose template rules out the
     * prefix, and decodes a folder only where it differs from the one before.
     *
     * @param prefix UTF-8 with which all wanted folders start
     */
    public BitSet codesInFolders(byte[] prefix, Predicate<String> wanted) {
        BitSet found = new BitSet(0);
        for (int group = 0; group < firsts.count(); group++) {
            byte[] template = templateOf(group);
            int length = template.length;
            while (length > 0 && template[length - 1] != '/') {
                length--;
            }
            byte[] folder = Arrays.copyOf(template, length);
            if (!mayStartWith(folder, prefix)) {
                continue;
            }
            int step = halvesOf(template);
            int halvesOfFolder = halvesOf(folder);
            int first = firsts.getInt(group);
            int end = group + 1 < firsts.count() ? firsts.getInt(group + 1) : lastCode() + 1;
            boolean verdict = false;
            for (int code = first, half = firstHalfOf(group); code < end; code++, half += step) {
                if (code == first || !areEqual(half - step, half, halvesOfFolder)) {
                    verdict = wanted.test(filled(folder.clone(), half));
                }
                if (verdict) {
                    found.set(code);
                }
            }
        }
        return found;
    }

    private int lastCode() {
        return IntStream.range(0, codes.count()).map(this::code).max().orElse(0);
    }

    private static boolean mayStartWith(byte[] template, byte[] prefix) {
        if (template.length < prefix.length) {
            return false;
        }
        for (int i = 0; i < prefix.length; i++) {
            if (template[i] != prefix[i] && template[i] != ANY_DIGIT && template[i] != ANY_BYTE) {
                return false;
            }
        }
        return true;
    }

    private boolean areEqual(int half, int otherHalf, int count) {
        for (int i = 0; i < count; i++) {
            if (halfAt(half + i) != halfAt(otherHalf + i)) {
                return false;
            }
        }
        return true;
    }

    private byte[] templateOf(int group) {
        int from = starts.getInt(2 * group);
        byte[] template = new byte[starts.getInt(2 * group + 1) - from];
        bytes.get(start + from, template);
        return template;
    }

    private int firstHalfOf(int group) {
        return 2 * (start + starts.getInt(2 * group + 1));
    }

    /** Overwrites the template with the differences that begin at that half of a byte. */
    private String filled(byte[] text, int firstHalf) {
        int half = firstHalf;
        for (int i = 0; i < text.length; i++) {
            if (text[i] == ANY_DIGIT) {
                text[i] = (byte) DIGITS.charAt(halfAt(half++));
            } else if (text[i] == ANY_BYTE) {
                text[i] = (byte) (halfAt(half) | halfAt(half + 1) << 4);
                half += 2;
            }
        }
        return new String(text, StandardCharsets.UTF_8);
    }

    private int halfAt(int half) {
        return (bytes.get(half >>> 1) >> (4 * (half & 1))) & 15;
    }

    private static int halvesOf(byte[] template) {
        int halves = 0;
        for (byte each : template) {
            if (each < 0) {
                halves += each == ANY_DIGIT ? 1 : each == ANY_BYTE ? 2 : 0;
            }
        }
        return halves;
    }

    private static BitSet shapeOf(byte[] text) {
        BitSet shape = new BitSet(text.length + 1);
        shape.set(text.length);
        for (int i = 0; i < text.length; i++) {
            if (text[i] == '/') {
                shape.set(i);
            }
        }
        return shape;
    }

    private record Member(Group group, int number) {
        int code() {
            return group.first + number;
        }
    }

    private static final class Group {
        final byte[] template;
        final List<byte[]> texts = new ArrayList<>();
        int first;

        Group(byte[] text) {
            template = text.clone();
        }

        Member add(byte[] text) {
            for (int i = 0; i < text.length; i++) {
                if (template[i] != text[i]) {
                    boolean digits = (template[i] == ANY_DIGIT || isDigit(template[i])) && isDigit(text[i]);
                    template[i] = digits ? ANY_DIGIT : ANY_BYTE;
                }
            }
            texts.add(text);
            return new Member(this, texts.size() - 1);
        }

        byte[] differences() {
            byte[] packed = new byte[Math.ceilDiv(halvesOf(template) * texts.size(), 2)];
            int half = 0;
            for (byte[] text : texts) {
                for (int i = 0; i < text.length; i++) {
                    if (template[i] == ANY_DIGIT) {
                        put(packed, half++, Character.digit(text[i], 16));
                    } else if (template[i] == ANY_BYTE) {
                        put(packed, half++, text[i] & 15);
                        put(packed, half++, (text[i] >> 4) & 15);
                    }
                }
            }
            return packed;
        }

        private static void put(byte[] packed, int half, int value) {
            packed[half >>> 1] |= (byte) (value << (4 * (half & 1)));
        }

        private static boolean isDigit(byte character) {
            return (character >= '0' && character <= '9') || (character >= 'a' && character <= 'f');
        }
    }
}
