package io.tidemark.timeline.state;

import io.tidemark.core.Since;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.run.IndexSpec;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A condition on the keys that an index has, or would have.
 *
 * @param ranges sorted and disjoint
 */
@Since(Deletion.FEATURE_LEVEL)
public record RowCondition(IndexSpec keys, List<Range> ranges) {

    /** A {@link KeyRange} in hex digits, so that states compare by value. */
    public record Range(String from, @Nullable String to) {}

    public static RowCondition of(IndexSpec keys, List<KeyRange> ranges) {
        HexFormat hex = HexFormat.of();
        return new RowCondition(
                keys,
                ranges.stream()
                        .map(range -> new Range(
                                hex.formatHex(range.from()), range.to() == null ? null : hex.formatHex(range.to())))
                        .toList());
    }

    public List<KeyRange> keyRanges() {
        HexFormat hex = HexFormat.of();
        return ranges.stream()
                .map(range -> new KeyRange(hex.parseHex(range.from), range.to == null ? null : hex.parseHex(range.to)))
                .toList();
    }
}
