package io.tidemark.connector;

import io.tidemark.format.key.KeyHash;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * A column, a struct's field or a list's element. An id stays the same when it is renamed.
 *
 * @param functions of text that are applied to it, the innermost first
 */
public record Field(int id, List<String> functions) {
    private static final int HIGHEST_DELTA_ID = 2_000_000_000;

    public static Field iceberg(int id) {
        return new Field(id, List.of());
    }

    /** Delta need not number its fields, so the id comes from the physical names. A list's element is called {@code element}. */
    public static Field delta(String... physicalPath) {
        int id = 0;
        for (String name : physicalPath) {
            byte[] step = (id + "." + name.toLowerCase(Locale.ROOT)).getBytes(StandardCharsets.UTF_8);
            id = 1 + Math.floorMod(KeyHash.of(step), HIGHEST_DELTA_ID);
        }
        return new Field(id, List.of());
    }

    /** @param function {@code upper}, {@code lower} or {@code no_spaces} */
    public Field under(String function) {
        return new Field(
                id, Stream.concat(functions.stream(), Stream.of(function)).toList());
    }
}
