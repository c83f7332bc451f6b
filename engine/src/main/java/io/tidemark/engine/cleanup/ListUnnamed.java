package io.tidemark.engine.cleanup;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Since;
import io.tidemark.core.StoreFault;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Storage;
import io.tidemark.engine.task.StorageTask;
import io.tidemark.format.key.KeyHash;
import io.tidemark.store.ListPage;
import io.tidemark.store.ObjectInfo;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lists a folder, less the objects that a state names. Garbage whose hash happens to be among theirs is found in a later
 * round, which has another salt.
 *
 * @param named the ascending hashes of their locations
 * @param after the name after which a stretch of at most {@code limit} objects begins, or null for the whole folder. The last
 *     object of a full stretch is given even if it is named, since the next one begins there. It suits only names of one pattern.
 * @param from in place of {@code after}, where a {@link ListPage} begins
 */
@SuppressWarnings("ArrayRecordComponent")
public record ListUnnamed(
        String folder,
        long salt,
        long[] named,
        @Nullable String after,
        int limit,
        @Since(ListUnnamed.PAGES_LEVEL) @Nullable String from)
        implements StorageTask<ListUnnamed.Found> {
    static final int PAGES_LEVEL = 7;

    /**
     * @param unavailable why the folder could not be listed. Another worker would wait for the same store.
     * @param next of the page, if one was asked for
     */
    public record Found(
            List<String> locations,
            int listed,
            @Nullable String unavailable,
            @Since(PAGES_LEVEL) @Nullable String next) {}

    public ListUnnamed(String folder, long salt, long[] named) {
        this(folder, salt, named, null, 0, null);
    }

    static ListUnnamed of(String folder, long salt, Stream<String> named) {
        return new ListUnnamed(
                folder,
                salt,
                named.filter(location -> location.startsWith(folder))
                        .mapToLong(location -> hash(salt, location))
                        .sorted()
                        .toArray());
    }

    ListUnnamed stretch(String start, int length) {
        return new ListUnnamed(folder, salt, named, start, length, null);
    }

    ListUnnamed page(String start, int length) {
        return new ListUnnamed(folder, salt, named, null, length, start);
    }

    @Override
    public Found run(Storage node) {
        try {
            ListPage page = from != null
                    ? node.store().page(folder, from, limit)
                    : new ListPage(
                            after == null
                                    ? node.store().list(folder, Integer.MAX_VALUE)
                                    : node.store().listAfter(folder, after, limit),
                            null);
            List<ObjectInfo> all = page.objects();
            String end = after != null && all.size() == limit ? all.getLast().location() : null;
            return new Found(
                    all.stream()
                            .map(ObjectInfo::location)
                            .filter(location ->
                                    location.equals(end) || Arrays.binarySearch(named, hash(salt, location)) < 0)
                            .toList(),
                    all.size(),
                    null,
                    page.next());
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.UNAVAILABLE || StoreFault.is(StoreFault.Kind.DENIED, e)) {
                throw e;
            }
            return new Found(List.of(), 0, e.getMessage(), null);
        }
    }

    private static long hash(long salt, String location) {
        return KeyHash.of((salt + location).getBytes(StandardCharsets.UTF_8));
    }

    @Override
    public Class<Found> resultType() {
        return Found.class;
    }
}
