package io.tidemark.store;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/** A short history in one folder. Each record is made with put-if-absent, so only one can follow any other. */
record NumberedRecords<T>(ObjectStore store, String folder, Envelope format, Class<T> type) {
    private static final ObjectMapper JSON = new ObjectMapper();

    /** The newest first. */
    List<ObjectInfo> list() {
        return store.list(folder, Integer.MAX_VALUE).stream()
                .sorted(Comparator.comparing(ObjectInfo::location).reversed())
                .toList();
    }

    T read(ObjectInfo listed) {
        String uri = store.uriOf(listed.location());
        try {
            return JSON.readValue(
                    StandardCharsets.UTF_8
                            .decode(format.open(store.get(listed.location()), uri))
                            .toString(),
                    type);
        } catch (IOException e) {
            throw new DamagedObjectException(uri, "it is not a record of the stores' layout", e);
        }
    }

    /** Does nothing if another record has followed those that were listed. */
    void append(List<ObjectInfo> listed, T next) {
        try {
            store.putIfAbsent(folder + digits(numberOf(listed) + 1), format.seal(JSON.writeValueAsBytes(next)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** That of the newest, or 0. */
    long numberOf(List<ObjectInfo> listed) {
        return listed.isEmpty() ? 0 : Long.parseLong(listed.get(0).location().substring(folder.length()));
    }

    static String digits(long number) {
        return String.format(Locale.ROOT, "%010d", number);
    }
}
