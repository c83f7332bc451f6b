package io.tidemark.timeline.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.tidemark.store.Slice;
import io.tidemark.timeline.LargeTables;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class FileBudgetsTest {
    private static final int FILES = 20 * PackedFiles.MOST_FILES;
    private static final TableState TABLE = LargeTables.of(FILES, PackedFiles.MOST_FILES);

    @Test
    void aFollowedFileWithTwoIndexesTakesUnder100BytesOfHeap() throws IllegalAccessException {
        assertThat(bytesOf(TABLE, Collections.newSetFromMap(new IdentityHashMap<>())) / FILES)
                .isBetween(60L, 85L);
    }

    @Test
    void aQueryDecodesOnlyTheFilesThatItGives() {
        TableState state = LargeTables.apply(TABLE, LargeTables.followed(List.of(), List.of(7L)));
        Runnable queries = () -> {
            FileSet files = state.files();
            assertThat(files.idsRemovedThrough(state.instant())).containsExactly(7L);
            assertThat(files.locatedAt(LargeTables.file(9000).source().location())
                            .map(DataFile::id))
                    .containsExactly(9000L);
            assertThat(files.with(FileTrait.WITH_VECTOR)).isEmpty();
            assertThat(files.count(1, FILES)).isEqualTo(FILES - 1);
        };
        assertDecodesFew(queries);
    }

    @Test
    void upkeepDecodesNoFileForItsVectorAlone() {
        FileSet dying = TABLE.files();
        for (DataFile file : TABLE.files().all().toList()) {
            Slice slice = new Slice("vectors-" + file.id() / 1024, file.id(), 1);
            dying = dying.replace(file.withVector(new VectorRef(slice, 1, file.id() == 7 ? 1 : 2)));
        }
        for (FilePage page : TABLE.files().pages().values()) {
            PackedFiles packed =
                    PackedFiles.of(dying.between(page.firstId(), page.endId()).toList(), _ -> null);
            dying = dying.packing(FilePage.of(packed, page.firstId(), 1), List.of(page.firstId()));
        }
        FileSet files = dying;

        assertThat(files.matching(FileQuery.withDeletes(file -> file.sinceMillis() < 2))
                        .map(DataFile::id))
                .containsExactly(7L);
        assertDecodesFew(() -> {
            assertThat(files.vectorObjects().count()).isEqualTo(FILES / 1024);
            assertThat(files.matching(FileQuery.withDeletes(file -> file.sinceMillis() < 1)))
                    .isEmpty();
            assertThat(files.liveDeletes(file -> !file.imported())).isEmpty();
        });
    }

    private static void assertDecodesFew(Runnable queries) {
        queries.run();
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();

        queries.run();

        assertThat(threads.getCurrentThreadAllocatedBytes() - before)
                .as("a decoded file takes 400")
                .isLessThan(2L * FILES);
    }

    /** As under ZGC, which compresses no pointers. */
    private static long bytesOf(@Nullable Object value, Set<Object> seen) throws IllegalAccessException {
        if (value == null || !seen.add(value)) {
            return 0;
        }
        List<@Nullable Object> held = new ArrayList<>();
        long bytes = 16
                + switch (value) {
                    case byte[] array -> array.length;
                    case int[] array -> 4L * array.length;
                    case long[] array -> 8L * array.length;
                    case String text -> 32L + text.length();
                    case Map<?, ?> map -> {
                        held.addAll(map.keySet());
                        held.addAll(map.values());
                        yield 56L * map.size();
                    }
                    case Collection<?> elements -> {
                        held.addAll(elements);
                        yield 56L * elements.size();
                    }
                    default -> fieldsOf(value, held);
                };
        for (Object each : held) {
            bytes += bytesOf(each, seen);
        }
        return bytes;
    }

    private static long fieldsOf(Object value, List<@Nullable Object> held) throws IllegalAccessException {
        List<Field> fields = Stream.of(value.getClass().getDeclaredFields())
                .filter(field -> !Modifier.isStatic(field.getModifiers()))
                .toList();
        for (Field field : fields) {
            if (!field.getType().isPrimitive() && field.trySetAccessible()) {
                held.add(field.get(value));
            }
        }
        return 8L * fields.size();
    }
}
