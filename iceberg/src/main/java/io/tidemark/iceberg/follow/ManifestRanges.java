package io.tidemark.iceberg.follow;

import io.tidemark.timeline.state.Provenance;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFile.PartitionFieldSummary;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.jspecify.annotations.Nullable;

/** Guesses from a manifest's line in its list whether it has an entry. Writers get these ranges wrong, so it proves nothing. */
public record ManifestRanges(ManifestFile manifest, PartitionSpec spec) {
    /** The partition's text is that of {@link Manifests#partitionOf}. */
    public boolean suggest(Provenance entry) {
        if (entry.sequence() < manifest.minSequenceNumber() || entry.sequence() > manifest.sequenceNumber()) {
            return false;
        }
        String text = entry.partition() + "/";
        if (!text.startsWith(spec.specId() + "/")) {
            return false;
        }
        List<PartitionFieldSummary> ranges = Objects.requireNonNullElse(manifest.partitions(), List.of());
        int at = text.indexOf('/') + 1;
        for (int field = 0; field < ranges.size() && at < text.length(); field++, at++) {
            if (text.charAt(at) != '/') {
                int start = text.indexOf(':', at) + 1;
                at = start + Integer.parseInt(text, at, start - 1, 10);
                if (!admits(
                        ranges.get(field),
                        spec.partitionType().fields().get(field).type(),
                        text.substring(start, at))) {
                    return false;
                }
            }
        }
        return true;
    }

    private static boolean admits(PartitionFieldSummary range, Type type, String value) {
        try {
            return compare(value, type, range.lowerBound()) >= 0 && compare(value, type, range.upperBound()) <= 0;
        } catch (RuntimeException undecodable) {
            return true;
        }
    }

    private static int compare(String value, Type type, @Nullable ByteBuffer bound) {
        return switch (Conversions.<Object>fromByteBuffer(type, bound)) {
            case Integer number -> Long.compare(Long.parseLong(value), number);
            case Long number -> Long.compare(Long.parseLong(value), number);
            case CharSequence text -> CharSequence.compare(value, text);
            case null, default -> 0;
        };
    }
}
