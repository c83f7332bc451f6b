package io.tidemark.engine.commit;

import io.tidemark.engine.Storage;
import io.tidemark.engine.columns.InputProperties;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.key.KeyEncoder;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.key.KeyVisitor;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.part.KeysRef;
import io.tidemark.format.part.OfferedPart;
import io.tidemark.format.part.Part;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Types;
import io.tidemark.format.tail.KeySetReader;
import io.tidemark.format.text.InputRules;
import io.tidemark.timeline.state.TableHeader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * For each key of a commit, the fields whose values no row has stated so far. It is shown rows from the newest back, and a
 * value that it meets in such a field is one that the commit would wipe. Keys are known by 64 bits of their digests.
 */
final class OpenFields {
    static final int BYTES_PER_ROW = 32;
    private static final int ROWS_PER_FETCH = 16_384;
    private static final int ROWS_PER_COMPARISON = 1024;

    /** A row that the commit replaces, with its key's place and the fields in which it must lose no value. */
    private record Replaced(int key, Set<Integer> fields, List<@Nullable Object> values) {}

    private final Storage node;
    private final TableHeader table;
    private final List<OfferedPart> parts;
    private final List<Column> columns;
    private final long[] hashes;
    private final long[] digests;

    /** By a key's place among the digests. Null until its last row has been seen. */
    private final List<@Nullable Set<Integer>> open;

    private final Map<Set<Integer>, Set<Integer>> withInnerFields = new HashMap<>();
    private final Set<Integer> openInAnyKey = new HashSet<>();
    /** The fields inside lists and maps. A row that leaves one out may still have it in other elements. */
    private final Set<Integer> ofElements;
    /** By a key's place, the row that stays: its position in the high half, and its part's place in the low. */
    private final long[] lastRows;

    /** Throws {@code invalid} if a row of the parts wipes a value of an earlier one. */
    OpenFields(Storage node, TableHeader table, List<OfferedPart> parts) {
        this.node = node;
        this.table = table;
        this.parts = parts;
        Set<Integer> leftOut = withInnerFields(sparse(table, parts)
                .flatMap(part -> part.omissions().fields().stream())
                .collect(Collectors.toSet()));
        this.columns = table.schema().columns().stream()
                .filter(column -> idsIn(column).anyMatch(leftOut::contains))
                .toList();
        this.hashes = new long[Math.toIntExact(sparseRows(table, parts))];
        this.digests = new long[hashes.length];
        this.lastRows = new long[hashes.length];
        this.ofElements = columns.stream().flatMap(OpenFields::idsInElements).collect(Collectors.toSet());
        this.open = new ArrayList<>(Collections.nCopies(hashes.length, null));
        int[] count = {0};
        sparse(table, parts)
                .forEach(offer -> forEachKey(offer.part(), _ -> true, (_, hash, digest) -> {
                    hashes[count[0]] = hash;
                    digests[count[0]++] = digest.high();
                }));
        Arrays.sort(hashes);
        Arrays.sort(digests);
        for (int part = parts.size() - 1; part >= 0; part--) {
            goBackOver(part);
        }
        open.stream().filter(Objects::nonNull).distinct().forEach(openInAnyKey::addAll);
    }

    /** The rows of those parts that leave out a field, and must lose no value by it. */
    static long sparseRows(TableHeader table, List<OfferedPart> parts) {
        return sparseFiles(table, parts).mapToLong(ParquetSource::rows).sum();
    }

    private static Stream<ParquetSource> sparseFiles(TableHeader table, List<OfferedPart> parts) {
        return sparse(table, parts)
                .map(offer -> Objects.requireNonNull(offer.part().data()));
    }

    private static Stream<OfferedPart> sparse(TableHeader table, List<OfferedPart> parts) {
        return parts.stream().filter(offer -> isSparse(table, offer));
    }

    private static boolean isSparse(TableHeader table, OfferedPart offer) {
        return offer.part().data() != null
                && !offer.omissions().fields().isEmpty()
                && InputProperties.guardsValues(table, offer.omissions().said());
    }

    /** The table's columns in which some key has an open field. */
    List<Column> columns() {
        return columns.stream()
                .filter(column -> idsIn(column).anyMatch(openInAnyKey::contains))
                .toList();
    }

    /** Gives the values of each key that has an open field. */
    void forEachOpenKey(Consumer<Object[]> keys) {
        List<Column> key = table.schema().keyColumns();
        KeyEncoder encoder = new KeyEncoder(key);
        sparseFiles(table, parts)
                .forEach(file -> node.parquet().open(file).rows(key).forEachRemaining(values -> {
                    if (!openAt(placeOf(encoder.encode(values))).isEmpty()) {
                        keys.accept(values);
                    }
                }));
    }

    boolean areAllLeftOutBy(OfferedPart offer) {
        return !(offer.part().data() instanceof ParquetSource file)
                || nullFor(offer.omissions().ofEachOf(file.rows())).containsAll(openInAnyKey);
    }

    /** @param rows that the commit replaces, in these columns, which begin with the key's */
    void requireNoneIn(List<Column> read, Iterator<Object[]> rows) {
        List<Column> keyColumns = table.schema().keyColumns();
        KeyEncoder encoder = new KeyEncoder(keyColumns);
        List<Replaced> batch = new ArrayList<>();
        while (rows.hasNext()) {
            Object[] row = rows.next();
            int key = placeOf(encoder.encode(Arrays.copyOf(row, keyColumns.size())));
            batch.add(new Replaced(key, openAt(key), Arrays.asList(row)));
            if (batch.size() == ROWS_PER_COMPARISON || ofElements.isEmpty()) {
                requireNoneLost(read, batch);
                batch.clear();
            }
        }
        requireNoneLost(read, batch);
    }

    /** @param dead the positions of its rows that are not replaced, since they are gone. It is asked only if a key matches. */
    void requireNoneIn(Part earlier, Supplier<RoaringBitmap> dead) {
        if (earlier.data() instanceof ParquetSource file) {
            long[] matches = matchesIn(earlier);
            RoaringBitmap gone = matches.length == 0 ? new RoaringBitmap() : dead.get();
            requireNoneAt(
                    file, matches, i -> gone.contains(positionOf(matches[i])) ? Set.of() : openAt((int) matches[i]));
        }
    }

    private void goBackOver(int part) {
        OfferedPart offer = parts.get(part);
        long[] matches = Arrays.stream(matchesIn(offer.part()))
                .filter(match -> !offer.ignored().has(positionOf(match)))
                .toArray();
        boolean sparse = isSparse(table, offer);
        List<Set<Integer>> stated = new ArrayList<>(Collections.nCopies(matches.length, Set.of()));
        for (int i = matches.length - 1; i >= 0; i--) {
            int key = (int) matches[i];
            Set<Integer> omitted = sparse ? offer.omissions().of(positionOf(matches[i])) : Set.of();
            Set<Integer> leftOut = withInnerFields(omitted);
            Set<Integer> later = open.get(key);
            if (later == null) {
                open.set(key, leftOut);
                lastRows[key] = (long) positionOf(matches[i]) << Integer.SIZE | part;
            } else if (!nullFor(omitted).containsAll(later)) {
                stated.set(i, later);
                open.set(
                        key,
                        withInnerFields(later.stream().filter(leftOut::contains).collect(Collectors.toSet())));
            }
        }
        if (offer.part().data() instanceof ParquetSource file) {
            requireNoneAt(file, matches, stated::get);
        }
    }

    /** @param fields by place among the matches, those that must be null in its row */
    private void requireNoneAt(ParquetSource file, long[] matches, IntFunction<Set<Integer>> fields) {
        for (int from = 0; from < matches.length; from += ROWS_PER_FETCH) {
            int[] asked = IntStream.range(from, Math.min(matches.length, from + ROWS_PER_FETCH))
                    .filter(i -> !fields.apply(i).isEmpty())
                    .toArray();
            List<Object[]> rows = asked.length == 0
                    ? List.of()
                    : node.parquet()
                            .fetch(
                                    file,
                                    columns,
                                    Arrays.stream(asked)
                                            .map(i -> positionOf(matches[i]))
                                            .toArray());
            requireNoneLost(
                    columns,
                    IntStream.range(0, asked.length)
                            .mapToObj(i -> new Replaced(
                                    (int) matches[asked[i]], fields.apply(asked[i]), Arrays.asList(rows.get(i))))
                            .toList());
        }
    }

    /** Only a value inside a list or map costs a read of the row that replaces it. */
    private void requireNoneLost(List<Column> read, List<Replaced> rows) {
        Object[] nulls = new Object[read.size()];
        Map<Integer, List<Replaced>> doubtedByPart = new TreeMap<>();
        for (Replaced row : rows) {
            List<Column> filled = lost(read, row, nulls);
            if (filled.stream().anyMatch(field -> ofElements.contains(field.id()))) {
                doubtedByPart
                        .computeIfAbsent((int) lastRows[row.key], _ -> new ArrayList<>())
                        .add(row);
            } else {
                refuseAny(filled);
            }
        }
        doubtedByPart.forEach((part, doubted) -> {
            int[] positions = doubted.stream()
                    .mapToInt(row -> positionOf(lastRows[row.key]))
                    .sorted()
                    .distinct()
                    .toArray();
            List<Object[]> newer = node.parquet()
                    .fetch(Objects.requireNonNull(parts.get(part).part().data()), read, positions);
            doubted.forEach(row -> refuseAny(
                    lost(read, row, newer.get(Arrays.binarySearch(positions, positionOf(lastRows[row.key]))))));
        });
    }

    private static List<Column> lost(List<Column> read, Replaced row, Object[] newer) {
        return IntStream.range(0, read.size())
                .boxed()
                .flatMap(i -> new LostValues(row.fields).of(read.get(i), row.values.get(i), newer[i]))
                .distinct()
                .toList();
    }

    private void refuseAny(List<Column> lost) {
        if (!lost.isEmpty()) {
            boolean inElements = lost.stream().anyMatch(field -> ofElements.contains(field.id()));
            throw InputRules.refuseMissing(
                    table.name(),
                    lost,
                    "and one of those has values there, which would be lost"
                            + (inElements ? " unless every element of the list or map names them" : ""));
        }
    }

    /** The part's rows that have one of the keys, in order: each is its position in the high half, and its key's place in the low. */
    private long[] matchesIn(Part part) {
        LongStream.Builder matches = LongStream.builder();
        forEachKey(part, this::mayHave, (position, _, digest) -> {
            int key = Arrays.binarySearch(digests, digest.high());
            if (key >= 0) {
                matches.add((long) position << Integer.SIZE | key);
            }
        });
        return matches.build().toArray();
    }

    private static int positionOf(long match) {
        return (int) (match >>> Integer.SIZE);
    }

    boolean mayHave(long keyHash) {
        return Arrays.binarySearch(hashes, keyHash) >= 0;
    }

    /** @param wanted spares the digests of keys with other hashes */
    private void forEachKey(Part part, LongPredicate wanted, KeySetReader.DigestVisitor visitor) {
        node.scheduler().betweenSteps();
        int[] read = {0};
        KeyVisitor digesting = (position, bytes, start, end) -> {
            long hash = KeyHash.of(bytes, start, end);
            if (wanted.test(hash)) {
                visitor.visit(position, hash, KeyDigest.of(bytes, start, end));
            }
        };
        if (part.keys() instanceof KeysRef digests && digests.digested()) {
            Readers.of(node).keySets().forEachDigest(digests, 0, digests.count(), (position, hash, digest) -> {
                if (wanted.test(hash)) {
                    visitor.visit(position, hash, digest);
                }
            });
        } else if (part.keys() instanceof KeysRef keys && keys.count() > 0 && part.data() == null) {
            Readers.of(node).keySets().forEachKey(keys, 0, keys.count(), digesting);
        } else if (part.data() instanceof ParquetSource file) {
            node.parquet().open(file).readKeys(table.schema().keyColumns(), batch -> {
                batch.forEach(read[0], digesting);
                read[0] += batch.count();
            });
        }
    }

    private int placeOf(byte[] key) {
        return Arrays.binarySearch(digests, KeyDigest.of(key, 0, key.length).high());
    }

    /** The fields that are surely null in a row that has left these out. */
    private Set<Integer> nullFor(Set<Integer> omitted) {
        return withInnerFields(
                omitted.stream().filter(field -> !ofElements.contains(field)).collect(Collectors.toSet()));
    }

    private static Stream<Integer> idsInElements(Column field) {
        return Types.children(field.type()).stream()
                .flatMap(child -> field.type() instanceof Type.Struct ? idsInElements(child) : idsIn(child));
    }

    private Set<Integer> openAt(int key) {
        return key < 0 ? Set.of() : Objects.requireNonNullElse(open.get(key), Set.of());
    }

    /** Rows that leave out the same fields share one set. */
    private Set<Integer> withInnerFields(Set<Integer> fields) {
        return withInnerFields.computeIfAbsent(
                fields,
                _ -> table.schema().columns().stream()
                        .flatMap(column -> idsAtOrInside(fields, column))
                        .collect(Collectors.toSet()));
    }

    private static Stream<Integer> idsAtOrInside(Set<Integer> fields, Column field) {
        return fields.contains(field.id())
                ? idsIn(field)
                : Types.children(field.type()).stream().flatMap(child -> idsAtOrInside(fields, child));
    }

    static Stream<Integer> idsIn(Column field) {
        return Stream.concat(
                Stream.of(field.id()), Types.children(field.type()).stream().flatMap(OpenFields::idsIn));
    }
}
