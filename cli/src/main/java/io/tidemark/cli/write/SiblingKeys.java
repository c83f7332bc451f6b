package io.tidemark.cli.write;

import io.tidemark.cli.common.InputFile;
import io.tidemark.core.ErrorCode;
import io.tidemark.engine.imports.PathLevels;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.key.KeyEncoder;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Refuses a write whose files share a key across {@code name=value} folders with no column, which may be all that tells the rows apart. */
final class SiblingKeys {
    /** @param keys 64 bits of each one's digest, in order */
    private record Read(String name, Set<String> levels, long[] keys) {}

    private final Map<InputFile, Set<String>> levelsByFile = new HashMap<>();
    private final List<Read> read = new ArrayList<>();
    private final List<Column> columns;
    private final List<Column> key;

    /** @param key empty if no row replaces another */
    SiblingKeys(List<Column> columns, List<Column> key, List<InputFile> files) {
        this.columns = columns;
        this.key = key;
        Schema schema = new Schema(columns, List.of());
        files.forEach(file -> levelsByFile.put(file, PathLevels.lostIn(schema, file.locations())));
        levelsByFile.values().removeIf(Set::isEmpty);
        if (key.isEmpty() || Set.copyOf(levelsByFile.values()).size() < 2) {
            levelsByFile.clear();
        }
    }

    /** The same rows, whose keys count once the stream is closed. */
    Stream<Object[]> watching(InputFile file, Stream<Object[]> rows) {
        if (!(levelsByFile.get(file) instanceof Set<String> levels)) {
            return rows;
        }
        int[] positions = key.stream().mapToInt(columns::indexOf).toArray();
        KeyEncoder encoder = new KeyEncoder(key);
        LongStream.Builder keys = LongStream.builder();
        Consumer<Object[]> note = row -> {
            byte[] encoded = encoder.encode(
                    Arrays.stream(positions).mapToObj(position -> row[position]).toArray());
            keys.add(KeyDigest.of(encoded, 0, encoded.length).high());
        };
        return rows.peek(note)
                .onClose(() -> read.add(
                        new Read(file.name(), levels, keys.build().sorted().toArray())));
    }

    void requireNoneShared() {
        long[] all = read.stream().collect(Collectors.groupingBy(Read::levels)).values().stream()
                .flatMapToLong(SiblingKeys::distinctKeys)
                .toArray();
        Arrays.sort(all);
        for (int i = 1; i < all.length; i++) {
            if (all[i] == all[i - 1]) {
                refuse(all[i]);
            }
        }
    }

    private static LongStream distinctKeys(List<Read> files) {
        long[] keys = files.stream()
                .flatMapToLong(file -> Arrays.stream(file.keys))
                .sorted()
                .toArray();
        return IntStream.range(0, keys.length)
                .filter(i -> i == 0 || keys[i] != keys[i - 1])
                .mapToLong(i -> keys[i]);
    }

    private void refuse(long shared) {
        List<Read> holders = read.stream()
                .filter(file -> Arrays.binarySearch(file.keys, shared) >= 0)
                .toList();
        Read first = holders.getFirst();
        Read other = holders.stream()
                .filter(file -> !file.levels.equals(first.levels))
                .findFirst()
                .orElseThrow();
        throw ErrorCode.INVALID.error("Cannot write " + first.name + " and " + other.name
                + " together: they share a key, and the table has no column for the values in their folders' names."
                + " If those tell the rows apart, put them into the files and the table's key."
                + " If the later row is to replace the earlier, write the folders one by one.");
    }
}
