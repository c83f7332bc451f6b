package io.tidemark.timeline.state;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.tidemark.core.Envelope;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.store.Slice;
import io.tidemark.timeline.state.packed.Numbers;
import io.tidemark.timeline.state.packed.TextIndex;
import io.tidemark.timeline.state.packed.Texts;
import java.io.ByteArrayOutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongBinaryOperator;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Up to 2,048 files in about 50 bytes each. The same bytes are in a record, in the store and on the heap, and one file is
 * read with no look at the others. Ids count from the first file's, so files can be packed before they have any.
 *
 * <pre>files = columns of {@link Numbers}, {@link Texts} and {@link TextIndex}, in the order of the fields below</pre>
 */
public final class PackedFiles {
    public static final int MOST_FILES = TextIndex.MOST_PLACES;

    private static final ObjectMapper BINDINGS = JsonMapper.builder(AnyLength.of(new JsonFactoryBuilder()))
            .enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
            .disable(MapperFeature.AUTO_DETECT_IS_GETTERS)
            .build();

    private record KnownBinding(int code, Binding binding) {}

    /**
     * @param worst two that stand for all files with a vector, one with the earliest time and one with the latest
     * @param objects the first place of each object that holds vectors
     */
    private record Vectors(List<FileDeletes> worst, BitSet objects) {}

    private final byte[] bytes;

    /** The traits that any file has, the totals of rows and of bytes, and the traits that all have. */
    private final Numbers summary;

    private final Numbers ids;
    private final Numbers traits;
    private final Numbers addedAt;
    private final Numbers parts;
    private final Numbers removedAt;
    private final Numbers foldedThrough;
    private final Texts locations;
    private final Numbers sizes;
    private final Texts etags;
    private final Numbers footerLengths;
    private final Numbers footerChecksums;
    private final Numbers rows;
    private final Texts bindings;
    private final Texts digests;
    private final Texts blockSums;
    private final Texts vectorLocations;
    private final Numbers vectorOffsets;
    private final Numbers vectorLengths;
    private final Numbers deadRows;
    private final Numbers deadSinceMillis;
    private final Numbers deletedAt;
    private final Numbers sequences;
    private final Texts partitions;
    private final Numbers spellings;
    private final TextIndex byLocation;

    /** Has the first file of each partition. */
    private final TextIndex byPartition;

    /** Neighbours mostly share one, and it is slow to decode. */
    private volatile @Nullable KnownBinding lastBinding;

    private volatile @Nullable Vectors vectors;

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public PackedFiles(byte[] bytes) {
        this.bytes = bytes;
        ByteBuffer in = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        summary = new Numbers(in);
        ids = new Numbers(in);
        traits = new Numbers(in);
        addedAt = new Numbers(in);
        parts = new Numbers(in);
        removedAt = new Numbers(in);
        foldedThrough = new Numbers(in);
        locations = new Texts(in);
        sizes = new Numbers(in);
        etags = new Texts(in);
        footerLengths = new Numbers(in);
        footerChecksums = new Numbers(in);
        rows = new Numbers(in);
        bindings = new Texts(in);
        digests = new Texts(in);
        blockSums = new Texts(in);
        vectorLocations = new Texts(in);
        vectorOffsets = new Numbers(in);
        vectorLengths = new Numbers(in);
        deadRows = new Numbers(in);
        deadSinceMillis = new Numbers(in);
        deletedAt = new Numbers(in);
        sequences = new Numbers(in);
        partitions = new Texts(in);
        spellings = new Numbers(in);
        byLocation = new TextIndex(in);
        byPartition = new TextIndex(in);
    }

    /** @param files in id order */
    public static PackedFiles of(List<DataFile> files, LongFunction<@Nullable Provenance> provenanceById) {
        int count = files.size();
        Objects.checkIndex(count - 1, MOST_FILES);
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        Consumer<ToLongFunction<DataFile>> numbers =
                field -> Numbers.write(out, files.stream().mapToLong(field).toArray());
        Consumer<TextField> texts = field -> Texts.write(out, count, place -> field.of(files.get(place)));
        long firstId = files.getFirst().id();
        long[] traits = files.stream().mapToLong(FileTrait::bitsOf).toArray();
        Map<Binding, String> bindings = new HashMap<>();
        Numbers.write(
                out,
                Arrays.stream(traits).reduce(0, (some, more) -> some | more),
                files.stream().mapToLong(DataFile::rows).sum(),
                files.stream().mapToLong(file -> file.source().size()).sum(),
                Arrays.stream(traits).reduce(-1, (some, more) -> some & more));
        numbers.accept(file -> file.id() - firstId);
        Numbers.write(out, traits);
        numbers.accept(DataFile::addedAt);
        numbers.accept(DataFile::part);
        numbers.accept(file -> file.removed() ? file.removedAt() : 0);
        numbers.accept(DataFile::foldedThrough);
        texts.accept(file -> file.source().location());
        numbers.accept(file -> file.source().size());
        texts.accept(file -> file.source().etag());
        numbers.accept(file -> file.source().footerLength());
        numbers.accept(file -> file.source().footerChecksum());
        numbers.accept(DataFile::rows);
        texts.accept(file -> bindings.computeIfAbsent(file.source().binding(), PackedFiles::textOf));
        texts.accept(file -> file.source().digest());
        texts.accept(file -> file.source().blockSums());
        texts.accept(file ->
                file.vector() instanceof VectorRef vector ? vector.slice().location() : null);
        numbers.accept(file ->
                file.vector() instanceof VectorRef vector ? vector.slice().offset() : 0);
        numbers.accept(file ->
                file.vector() instanceof VectorRef vector ? vector.slice().length() : 0);
        numbers.accept(DataFile::deadRows);
        numbers.accept(file -> file.vector() instanceof VectorRef vector ? vector.sinceMillis() : 0);
        numbers.accept(file -> file.vector() instanceof VectorRef vector ? vector.deletedAt() : 0);
        @Nullable Provenance[] origins = new Provenance[count];
        for (int place = 0; place < count; place++) {
            origins[place] = provenanceById.apply(files.get(place).id());
        }
        Numbers.write(out, count, place -> origins[place] instanceof Provenance known ? known.sequence() : 0);
        Texts.write(out, count, place -> origins[place] instanceof Provenance known ? known.partition() : null);
        Numbers.write(out, count, place -> origins[place] instanceof Provenance known ? known.spelling() : 0);
        TextIndex.write(
                out,
                IntStream.range(0, count),
                place -> files.get(place).source().location());
        Set<String> seen = new HashSet<>();
        TextIndex.write(
                out,
                IntStream.range(0, count)
                        .filter(place -> origins[place] instanceof Provenance known && seen.add(known.partition())),
                place -> Objects.requireNonNull(origins[place]).partition());
        return new PackedFiles(out.toByteArray());
    }

    private interface TextField {
        @Nullable
        String of(DataFile file);
    }

    @JsonValue
    public byte[] bytes() {
        return bytes;
    }

    public int count() {
        return ids.count();
    }

    public FileSet.Totals totals() {
        return new FileSet.Totals(count(), summary.get(1), summary.get(2));
    }

    FileSet.Totals totalsAt(int place) {
        return new FileSet.Totals(1, rows.get(place), sizes.get(place));
    }

    Numbers ids() {
        return ids;
    }

    long removedAt(int place) {
        long instant = removedAt.get(place);
        return instant == 0 ? DataFile.NOT_REMOVED : instant;
    }

    public String location(int place) {
        return Objects.requireNonNull(locations.get(place));
    }

    public ParquetSource source(int place) {
        return new ParquetSource(
                location(place),
                sizes.get(place),
                etags.get(place),
                footerLengths.getInt(place),
                footerChecksums.getInt(place),
                rows.getInt(place),
                binding(place),
                digests.get(place),
                blockSums.get(place));
    }

    /** The id and the next two instants are added to what was packed. */
    DataFile file(int place, long firstId, long instant, long folded, long removal) {
        VectorRef vector = vectorLocations.get(place) instanceof String location
                ? new VectorRef(
                        new Slice(location, vectorOffsets.get(place), vectorLengths.get(place)),
                        deadRows.getInt(place),
                        deadSinceMillis.get(place),
                        deletedAt.get(place))
                : null;
        return new DataFile(
                firstId + ids.get(place),
                source(place),
                instant + addedAt.get(place),
                parts.getInt(place),
                removal,
                folded + foldedThrough.get(place),
                vector,
                has(place, FileTrait.REGISTERED),
                !has(place, FileTrait.NOT_UPSERTED));
    }

    public @Nullable Provenance provenance(int place) {
        return partitions.get(place) instanceof String partition
                ? new Provenance(sequences.get(place), partition, spellings.get(place))
                : null;
    }

    FileDeletes deletes(int place, long firstId, long folded) {
        return new FileDeletes(
                firstId + ids.get(place),
                rows.getInt(place),
                sizes.get(place),
                deadRows.getInt(place),
                deadSinceMillis.get(place),
                deletedAt.get(place),
                folded + foldedThrough.get(place),
                !has(place, FileTrait.NOT_IMPORTED));
    }

    List<FileDeletes> worstDeletes() {
        return anyHas(FileTrait.WITH_VECTOR) ? vectors().worst : List.of();
    }

    /** The objects that hold the vectors of its files, but for those that only the places left out have. */
    Stream<String> vectorObjects(BitSet leftOut) {
        return (leftOut.intersects(vectors().objects) ? firstOfEachVectorObject(leftOut) : vectors().objects)
                .stream().mapToObj(place -> Objects.requireNonNull(vectorLocations.get(place)));
    }

    BitSet placesWithVectorIn(Set<String> objects) {
        BitSet codes = new BitSet();
        vectors().objects.stream()
                .filter(place -> objects.contains(vectorLocations.get(place)))
                .forEach(place -> codes.set(vectorLocations.code(place)));
        return codes.isEmpty() ? codes : places(place -> codes.get(vectorLocations.code(place)));
    }

    private Vectors vectors() {
        Vectors known = vectors;
        if (known == null) {
            List<FileDeletes> all = places(place -> has(place, FileTrait.WITH_VECTOR)).stream()
                    .mapToObj(place -> deletes(place, 0, 0))
                    .toList();
            known = new Vectors(
                    Stream.<LongBinaryOperator>of(Math::min, Math::max)
                            .flatMap(since -> all.stream().reduce((one, other) -> one.worseWith(other, since)).stream())
                            .toList(),
                    firstOfEachVectorObject(new BitSet()));
            vectors = known;
        }
        return known;
    }

    private BitSet firstOfEachVectorObject(BitSet leftOut) {
        BitSet seen = new BitSet();
        return places(place -> {
            int code = vectorLocations.code(place);
            boolean first = has(place, FileTrait.WITH_VECTOR) && !leftOut.get(place) && !seen.get(code);
            if (first) {
                seen.set(code);
            }
            return first;
        });
    }

    boolean anyHas(FileTrait trait) {
        return (summary.get(0) & trait.bit()) != 0;
    }

    public boolean allHave(FileTrait trait) {
        return (summary.get(3) & trait.bit()) != 0;
    }

    boolean has(int place, FileTrait trait) {
        return (traits.get(place) & trait.bit()) != 0;
    }

    boolean mayHaveSmaller(long rowLimit, long byteLimit) {
        return rows.floor() < rowLimit && sizes.floor() < byteLimit;
    }

    boolean isSmaller(int place, long rowLimit, long byteLimit) {
        return rows.get(place) < rowLimit && sizes.get(place) < byteLimit;
    }

    /** These places, and perhaps a few others. */
    BitSet placesAt(TextIndex.Wanted wantedLocations) {
        return byLocation.placesOf(wantedLocations);
    }

    /** These places, and perhaps a few others. */
    BitSet placesIn(TextIndex.Wanted wantedPartitions) {
        BitSet firsts = byPartition.placesOf(wantedPartitions);
        if (firsts.isEmpty()) {
            return firsts;
        }
        BitSet codes = new BitSet();
        firsts.stream().map(partitions::code).forEach(codes::set);
        return places(place -> codes.get(partitions.code(place)));
    }

    /** See {@link Texts#codesInFolders}. */
    BitSet placesInFolders(byte[] prefix, Predicate<String> wanted) {
        BitSet codes = locations.codesInFolders(prefix, wanted);
        return codes.isEmpty() ? codes : places(place -> codes.get(locations.code(place)));
    }

    boolean beginsABinding(int place) {
        return place == 0 || bindings.code(place) != bindings.code(place - 1);
    }

    BitSet places(IntPredicate test) {
        BitSet places = new BitSet(count());
        for (int place = 0; place < count(); place++) {
            if (test.test(place)) {
                places.set(place);
            }
        }
        return places;
    }

    private Binding binding(int place) {
        KnownBinding known = lastBinding;
        if (known == null || known.code != bindings.code(place)) {
            try {
                known = new KnownBinding(bindings.code(place), BINDINGS.readValue(bindings.get(place), Binding.class));
            } catch (JsonProcessingException e) {
                throw new UncheckedIOException(e);
            }
            lastBinding = known;
        }
        return known.binding;
    }

    private static String textOf(Binding binding) {
        try {
            return BINDINGS.writeValueAsString(binding);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof PackedFiles packed && Arrays.equals(bytes, packed.bytes);
    }

    @Override
    public int hashCode() {
        return Envelope.checksum(bytes, 0, bytes.length);
    }

    @Override
    public String toString() {
        return count() + " packed files";
    }
}
