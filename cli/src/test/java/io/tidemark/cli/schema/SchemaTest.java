package io.tidemark.cli.schema;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.tidemark.core.Envelope;
import io.tidemark.core.FeatureLevel;
import io.tidemark.core.Since;
import io.tidemark.engine.command.SequencerRequest;
import io.tidemark.timeline.log.Smile;
import io.tidemark.timeline.state.HeaderNote;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Holds stored records and messages to the schema of each released feature level. Level 0 is what release 0.1.0 stored.
 * With {@code -Dtidemark.regenerate=true} it writes the schema of the newest level, which a release does once.
 */
class SchemaTest {
    private static final Path RELEASED = Path.of("src/test/resources/schema");

    /** Release 0.5.0 sends these fields and never reads them at level 5, so they could be retired. */
    private static final Pattern NEVER_READ = Pattern.compile(
            "(ClipPieces: ownMagic|FindMatches: enclosed|SourcePart: added|Message.Assignments: commitsPerSecond) was .* and is retired.*");

    @Test
    void theCodeFitsEveryReleasedSchema() throws Exception {
        RecordSchema current = SchemaReader.of(roots());
        if (Boolean.getBoolean("tidemark.regenerate")) {
            Files.writeString(fileOf(FeatureLevel.NEWEST), current.toString());
        }
        for (int level = 0; level <= FeatureLevel.NEWEST; level++) {
            if (level < FeatureLevel.NEWEST || Files.exists(fileOf(level))) {
                assertThat(current.conflictsWith(released(level), level))
                        .as("against level " + level)
                        .filteredOn(conflict -> !NEVER_READ.matcher(conflict).matches())
                        .isEmpty();
            }
        }
    }

    record Released(long rows, List<Inner> parts) {}

    record Inner(String name) {}

    record Renamed(
            @JsonProperty("rows") long rowCount,
            List<Inner> parts,
            @Since(FeatureLevel.NEWEST) int extra) {}

    record Careless(long rowCount, List<Other> parts) {}

    record Other(int name) {}

    @Test
    void javaNamesMayChangeButEncodedNamesAndTypesMayNot() {
        RecordSchema released =
                RecordSchema.parse(SchemaReader.of(Map.of("r", Released.class)).toString());
        assertThat(SchemaReader.of(Map.of("r", Renamed.class)).conflictsWith(released, FeatureLevel.LEAST))
                .isEmpty();
        assertThat(SchemaReader.of(Map.of("r", Careless.class)).conflictsWith(released, FeatureLevel.LEAST))
                .satisfiesExactly(
                        conflict -> assertThat(conflict).contains("rows is gone"),
                        conflict -> assertThat(conflict).contains("rowCount is new"),
                        conflict -> assertThat(conflict).contains("name was string and is int"));
    }

    record Narrow(int rows) {}

    record Wide(long rows) {}

    /** No node of level 0 runs beside a later one. From level 1 on, an older node would meet the larger numbers. */
    @Test
    void aFieldMayWidenOnlyAgainstLevelZero() {
        RecordSchema narrow = SchemaReader.of(Map.of("r", Narrow.class));
        RecordSchema wide = SchemaReader.of(Map.of("r", Wide.class));

        assertThat(wide.conflictsWith(narrow, 0)).isEmpty();
        assertThat(wide.conflictsWith(narrow, 1)).singleElement().asString().contains("was int and is long");
        assertThat(narrow.conflictsWith(wide, 0)).singleElement().asString().contains("was long and is int");
        for (int rows : new int[] {Integer.MIN_VALUE, -1, 0, Integer.MAX_VALUE}) {
            assertThat(Smile.read(Smile.write(new Narrow(rows)), Wide.class)).isEqualTo(new Wide(rows));
        }
    }

    private static Path fileOf(int level) {
        return RELEASED.resolve("level-" + level + ".txt");
    }

    private static RecordSchema released(int level) throws IOException {
        return RecordSchema.parse(Files.readString(fileOf(level)));
    }

    /** Each kind of stored object, each family of messages, and the replies. */
    private static Map<String, Class<?>> roots() throws ReflectiveOperationException {
        JavaClasses classes = new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests())
                .importPackages("io.tidemark.store", "io.tidemark.timeline", "io.tidemark.engine", "io.tidemark.node");
        Map<String, Class<?>> roots = new TreeMap<>();
        HeaderNote.ALL.forEach(note -> roots.put("note " + note.name(), note.type()));
        for (JavaClass found : classes) {
            Class<?> type = found.reflect();
            for (Field field : type.getDeclaredFields()) {
                if (field.getType().getSimpleName().equals("StoredForm")) {
                    Object form = read(field, null);
                    Envelope envelope = (Envelope) read(form.getClass().getDeclaredField("envelope"), form);
                    roots.put("stored " + envelope.magic(), (Class<?>)
                            read(form.getClass().getDeclaredField("type"), form));
                }
            }
            if (type.getName().endsWith(".LayoutDescriptor$Stored")) {
                roots.put("stored TMLY", type);
            } else if (isMessage(type)) {
                roots.put("message " + (type == SequencerRequest.class ? "Command" : type.getSimpleName()), type);
            }
        }
        return roots;
    }

    private static boolean isMessage(Class<?> type) {
        String name = type.getName();
        return (name.startsWith("io.tidemark.engine.") && type.getDeclaredAnnotation(JsonTypeInfo.class) != null)
                || (name.contains(".Message$") && type.isRecord() && type.getInterfaces().length == 0)
                || Stream.of(".rpc.Result", ".rpc.Failure$Cause", ".store.Excerpt", ".store.Slice", "Store$Found")
                        .anyMatch(name::endsWith);
    }

    private static Object read(Field field, Object owner) throws IllegalAccessException {
        field.setAccessible(true);
        return field.get(owner);
    }
}
