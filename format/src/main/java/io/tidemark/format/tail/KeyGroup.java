package io.tidemark.format.tail;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Key sets that one request can read: a single one, or all those of a {@link KeyPack}.
 *
 * @param parts in write order
 * @param pack the location of their copy
 */
public record KeyGroup(List<PartKeys> parts, @Nullable String pack) {
    public static List<KeyGroup> unpacked(List<PartKeys> parts) {
        return parts.stream().map(part -> new KeyGroup(List.of(part), null)).toList();
    }

    public static long keyCount(List<KeyGroup> groups) {
        return groups.stream().mapToLong(KeyGroup::keyCount).sum();
    }

    public long keyCount() {
        return parts.stream().mapToLong(part -> part.keys().count()).sum();
    }

    public PartKeys first() {
        return parts.get(0);
    }

    public PartKeys last() {
        return parts.get(parts.size() - 1);
    }
}
