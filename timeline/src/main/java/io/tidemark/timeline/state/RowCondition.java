package io.tidemark.timeline.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.run.IndexSpec;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A condition on the keys that an index has, or would have.
 *
 * @param ranges sorted and disjoint
 * @param packed stands for many ranges, deflated and in Base64. Every server holds a deletion's condition until it ends,
 *     and as a list it takes thirty times the heap of its request.
 */
public record RowCondition(
        IndexSpec keys,
        List<Range> ranges,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String packed) {

    private static final int MOST_UNPACKED = 2;
    private static final int OPEN_END = -1;

    /** A {@link KeyRange} in hex digits, so that states compare by value. */
    public record Range(String from, @Nullable String to) {
        static Range of(KeyRange range) {
            HexFormat hex = HexFormat.of();
            return new Range(hex.formatHex(range.from()), range.to() == null ? null : hex.formatHex(range.to()));
        }

        KeyRange keys() {
            HexFormat hex = HexFormat.of();
            return new KeyRange(hex.parseHex(from), to == null ? null : hex.parseHex(to));
        }
    }

    public static RowCondition of(IndexSpec keys, List<KeyRange> ranges) {
        return ranges.size() > MOST_UNPACKED
                ? new RowCondition(keys, List.of(), pack(ranges))
                : new RowCondition(keys, ranges.stream().map(Range::of).toList(), null);
    }

    public List<KeyRange> keyRanges() {
        return packed == null ? ranges.stream().map(Range::keys).toList() : unpack(packed);
    }

    private static String pack(List<KeyRange> ranges) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (DataOutputStream out = new DataOutputStream(new BufferedOutputStream(new DeflaterOutputStream(bytes)))) {
            out.writeInt(ranges.size());
            for (KeyRange range : ranges) {
                out.writeInt(range.from().length);
                out.write(range.from());
                out.writeInt(range.to() == null ? OPEN_END : range.to().length);
                out.write(range.to() == null ? new byte[0] : range.to());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Base64.getEncoder().encodeToString(bytes.toByteArray());
    }

    private static List<KeyRange> unpack(String packed) {
        ByteArrayInputStream bytes =
                new ByteArrayInputStream(Base64.getDecoder().decode(packed));
        try (DataInputStream in = new DataInputStream(new BufferedInputStream(new InflaterInputStream(bytes)))) {
            List<KeyRange> ranges = new ArrayList<>();
            for (int left = in.readInt(); left > 0; left--) {
                byte[] from = in.readNBytes(in.readInt());
                int toLength = in.readInt();
                ranges.add(new KeyRange(from, toLength == OPEN_END ? null : in.readNBytes(toLength)));
            }
            return ranges;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
