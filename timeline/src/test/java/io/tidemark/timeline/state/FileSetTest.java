package io.tidemark.timeline.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.timeline.log.Smile;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.pcollections.TreePMap;

class FileSetTest {
    private static final List<String> PIECES = List.of("", "/", "a", "f", "G", "7", "é", "\0", "😀", "s3://b/", "=");

    private final RandomGenerator random = new SplittableRandom(1);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 33, PackedFiles.MOST_FILES})
    void aPageGivesBackEveryFieldOfEveryFile(int count) {
        List<DataFile> files = LongStream.range(0, count)
                .mapToObj(i -> file(3 * i + random.nextInt(3), 1))
                .toList();
        Map<Long, Provenance> provenances = new HashMap<>();
        files.stream()
                .filter(_ -> random.nextBoolean())
                .forEach(file -> provenances.put(file.id(), any(Provenance.class)));

        PackedFiles packed = Smile.read(Smile.write(PackedFiles.of(files, provenances::get)), PackedFiles.class);

        FilePage page = FilePage.of(packed, files.getFirst().id(), 1);
        for (int place = 0; place < count; place++) {
            assertThat(page.fileAt(place)).isEqualTo(files.get(place));
            assertThat(packed.provenance(place)).isEqualTo(provenances.get(page.idAt(place)));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 33, 400})
    void aPageFindsJustTheFilesOfSomeFolders(int count) {
        List<DataFile> files =
                LongStream.range(0, count).mapToObj(id -> file(id, 1)).toList();
        FilePage page = FilePage.of(PackedFiles.of(files, _ -> null), 0, 1);
        for (DataFile file : files) {
            String one = file.source().location();
            String other = files.get(random.nextInt(count)).source().location();
            for (Folders folders : List.of(
                    Folders.withAllBelow(Folders.of(one)),
                    Folders.holding(List.of(one)),
                    Folders.holding(List.of(one, other)))) {
                FileQuery query = FileQuery.in(folders);
                assertThat(query.places().apply(page).stream().mapToObj(files::get))
                        .contains(file)
                        .isEqualTo(files.stream().filter(query.test()).toList());
            }
        }
    }

    @Test
    void pagesThatWerePackedFromEarlierStatesChangeNoAnswer() {
        FileSet plain = FileSet.EMPTY;
        FileSet paged = FileSet.EMPTY;
        int mostPages = 0;
        for (int instant = 1; instant < 300; instant++) {
            long from = random.nextLong(paged.nextId() + 1);
            long to = from + random.nextInt(1, 12);
            TreePMap<Long, FilePage> replaced = paged.pagesBetween(from, to);
            List<DataFile> packing = replaced.isEmpty()
                    ? paged.between(from, to).toList()
                    : paged.between(
                                    Math.min(from, replaced.firstKey()),
                                    Math.max(to, replaced.lastEntry().getValue().endId()))
                            .toList();
            for (int i = 0; i < 4; i++) {
                UnaryOperator<FileSet> change = changeOf(plain, instant);
                plain = change.apply(plain);
                paged = change.apply(paged);
            }
            if (!packing.isEmpty()) {
                paged = paged.packing(
                        FilePage.of(
                                PackedFiles.of(packing, _ -> null),
                                packing.getFirst().id(),
                                instant),
                        replaced.keySet());
            }
            mostPages = Math.max(mostPages, paged.pages().size());
            assertThat(answers(paged, instant)).isEqualTo(answers(plain, instant));
        }
        assertThat(mostPages).isGreaterThan(5);
    }

    @Test
    void aRemovalOutlastsAPageThatWasPackedBeforeIt() {
        FileSet loose = FileSet.EMPTY
                .add(file(0, 1).withRemovedAt(DataFile.NOT_REMOVED))
                .add(file(1, 1).withRemovedAt(DataFile.NOT_REMOVED));
        PackedFiles both = PackedFiles.of(loose.all().toList(), _ -> null);
        FileSet removed = loose.packing(FilePage.of(both, 0, 2), List.of()).removePacked(List.of(1L), 3);
        assertThat(removed.loose()).isEmpty();

        FileSet packedAgain = removed.packing(FilePage.of(both, 0, 4), List.of(0L));

        assertThat(packedAgain.all()).extracting(DataFile::removedAt).containsExactly(DataFile.NOT_REMOVED, 3L);
    }

    private UnaryOperator<FileSet> changeOf(FileSet set, long instant) {
        DataFile old = set.find(random.nextLong(set.nextId() + 1));
        DataFile fresh = file(set.nextId(), instant).withRemovedAt(DataFile.NOT_REMOVED);
        if (old == null || random.nextInt(5) == 0) {
            return files -> files.add(fresh);
        }
        if (old.removed()) {
            return files -> files.expire(old);
        }
        if (random.nextInt(3) == 0) {
            List<Long> ids = set.between(old.id(), old.id() + 3, FileQuery.without(FileTrait.REMOVED))
                    .map(DataFile::id)
                    .toList();
            return files -> files.removePacked(ids, instant);
        }
        return random.nextBoolean()
                ? files -> files.remove(old.id(), instant)
                : files -> files.replace((fresh.vector() instanceof VectorRef grown ? old.withVector(grown) : old)
                        .withFoldedThrough(instant));
    }

    private static List<Object> answers(FileSet set, long instant) {
        RandomGenerator dice = new SplittableRandom(instant);
        long from = dice.nextLong(set.nextId());
        long to = from + dice.nextInt(40);
        long earlier = dice.nextLong(instant + 1);
        List<Object> answers = new ArrayList<>(List.of(
                set.all().toList(),
                set.live(),
                set.count(from, to),
                set.addedAt(earlier).size(),
                List.copyOf(set.addedAt(earlier)),
                set.addedAfter(earlier).toList(),
                set.idsRemovedThrough(earlier)));
        LongStream.range(from - 1, to).forEach(id -> answers.add(Arrays.asList(set.find(id), set.removedAt(id))));
        FileQuery trait = FileQuery.with(FileTrait.values()[dice.nextInt(FileTrait.values().length)]);
        FileQuery small = FileQuery.smallerThan(dice.nextInt(), dice.nextLong());
        FileQuery located = FileQuery.locatedAt(
                set.between(from, 3 * to).map(file -> file.source().location()).collect(Collectors.toSet()));
        long time = dice.nextLong() >> dice.nextInt(64);
        Predicate<FileDeletes> old = file -> file.sinceMillis() <= time && !file.imported();
        answers.add(set.liveDeletes(old).collect(Collectors.toSet()));
        answers.add(set.vectorObjects().collect(Collectors.toSet()));
        FileQuery inObjects = FileQuery.withVectorIn(
                set.vectorObjects().distinct().sorted().limit(2).collect(Collectors.toSet()));
        for (FileQuery query : List.of(
                FileQuery.ANY,
                FileQuery.with(FileTrait.REMOVED),
                FileQuery.without(FileTrait.REMOVED),
                inObjects,
                FileQuery.withDeletes(old),
                FileQuery.withDeletes(file -> file.sinceMillis() > time),
                trait,
                small,
                located,
                trait.and(small),
                trait.or(located))) {
            answers.add(List.of(
                    set.matching(query).toList(),
                    set.newestFirst(query).toList(),
                    set.between(from, to, query).toList()));
        }
        return answers;
    }

    private DataFile file(long id, long addedAt) {
        return any(
                DataFile.class,
                Map.of(
                        "id",
                        id,
                        "addedAt",
                        addedAt,
                        "removedAt",
                        random.nextBoolean() ? DataFile.NOT_REMOVED : random.nextLong(1, 99)));
    }

    private <T> T any(Class<T> type) {
        return any(type, Map.of());
    }

    /** By reflection, so that a new field which pages lack fails the test. */
    private <T> T any(Class<T> type, Map<String, Object> given) {
        RecordComponent[] fields = type.getRecordComponents();
        try {
            return type.getConstructor(
                            Arrays.stream(fields).map(RecordComponent::getType).toArray(Class<?>[]::new))
                    .newInstance(Arrays.stream(fields)
                            .map(field ->
                                    given.containsKey(field.getName()) ? given.get(field.getName()) : valueOf(field))
                            .toArray());
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("Cannot make a " + type, e);
        }
    }

    private @Nullable Object valueOf(RecordComponent field) {
        if (field.getAnnotatedType().isAnnotationPresent(Nullable.class) && random.nextBoolean()) {
            return null;
        }
        return switch (field.getType().getSimpleName()) {
            case "long" -> random.nextLong() >> random.nextInt(64);
            case "int" -> random.nextInt() >> random.nextInt(32);
            case "boolean" -> random.nextBoolean();
            case "String" -> text();
            case "List" -> List.of(text());
            case "Map" -> Map.of(1, text(), 2, text());
            default -> any(field.getType());
        };
    }

    private String text() {
        return random.ints(random.nextInt(6), 0, PIECES.size())
                .mapToObj(PIECES::get)
                .collect(Collectors.joining());
    }
}
