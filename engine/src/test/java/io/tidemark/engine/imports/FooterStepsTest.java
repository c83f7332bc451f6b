package io.tidemark.engine.imports;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.commit.FooterSteps;
import io.tidemark.engine.dispatch.TaskBoard;
import io.tidemark.engine.isolation.WritesInFlight;
import io.tidemark.format.parquet.FooterPacks;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.parquet.TakeIn;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.store.Capabilities;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectEnd;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.ForwardingStore;
import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A first try has failed in the last of its ten steps. A server with no workers begins at the end. */
class FooterStepsTest {
    private static final String LAKE = "s3://lake/";
    private static final int STEP = FooterPacks.FILES_PER_PACK;
    private static final Schema SCHEMA = Schemas.create(List.of(new ColumnDefinition("id", "long", false)), List.of());
    private static final List<String> FILES = IntStream.range(0, 10 * STEP)
            .mapToObj(i -> LAKE + "secret=" + i / 50 + "/" + i + ".parquet")
            .sorted()
            .toList();

    private final SystemScheduler scheduler = new SystemScheduler();
    private final ObjectStore objects = new MemoryStore();
    private final Set<String> asked = ConcurrentHashMap.newKeySet();
    private final NodeContext node = new NodeContext(
            scheduler,
            new Lake(objects),
            new ReadCache(scheduler, 0),
            (_, message, _) -> message,
            new SimpleMeterRegistry(),
            Settings.DEFAULT.with(Map.of("page_files", Integer.toString(STEP))));

    @BeforeEach
    void failAtNineTenths() {
        FILES.stream().skip(1).forEach(file -> write(file, 1));
        assertThatThrownBy(() -> read(steps(), "first")).hasMessageContaining(FILES.getFirst());
        write(FILES.getFirst(), 1);
        asked.clear();
    }

    @AfterEach
    void stop() {
        scheduler.close();
    }

    @Test
    void aRepeatReadsOnlyTheRestAndItsBuildsHaveAllFooters() {
        assertThat(FooterSteps.progress(node, "t")).isEqualTo(new FooterSteps.Progress(9 * STEP, 10 * STEP));
        assertThat(FooterSteps.progress(node, "other")).isEqualTo(new FooterSteps.Progress(0, 0));
        FooterSteps repeat = steps();

        ParquetFiles read = read(repeat, "second");

        assertThat(FILES).allMatch(file -> read.inspect(file, SCHEMA).location().equals(file));
        assertThat(asked).containsExactlyInAnyOrderElementsOf(FILES.subList(0, STEP));
        assertThat(FooterPacks.list(objects, "second")).hasSize(10);
        assertThat(FooterSteps.progress(node, "t").takenFiles()).isEqualTo(10 * STEP);
        repeat.delete();
        assertThat(stored()).isEmpty();
    }

    @Test
    void aFileThatHasChangedSinceIsReadAgain() {
        write(FILES.getLast(), 2);

        assertThat(read(steps(), "second").inspect(FILES.getLast(), SCHEMA).rows())
                .isEqualTo(2);
        assertThat(asked).hasSize(STEP + 1);
    }

    @Test
    void aFileThatHasGoneSinceIsRefused() {
        objects.delete(List.of(FILES.getLast()));

        assertThatThrownBy(() -> read(steps(), "second")).hasMessageContaining(FILES.getLast());
    }

    @Test
    void aDamagedStepIsTakenAgain() {
        objects.put(stored().getFirst(), new byte[99]);

        read(steps(), "second");

        assertThat(asked).hasSize(2 * STEP);
    }

    @Test
    void stepsThatAreLeftHaveNoPathsAndGoAfterADay() {
        assertThat(stored())
                .hasSize(9)
                .noneMatch(step -> new String(objects.get(step), StandardCharsets.ISO_8859_1).contains("secret"));

        FooterPacks.deleteOld(
                objects, scheduler.nowMillis() + Duration.ofDays(2).toMillis());

        assertThat(stored()).isEmpty();
    }

    private List<String> stored() {
        return objects.list("footers/", 100).stream()
                .map(ObjectInfo::location)
                .filter(name -> name.contains("import-"))
                .toList();
    }

    private FooterSteps steps() {
        return new FooterSteps(node, new ImportPolicy(List.of(URI.create(LAKE)), List.of()), "t");
    }

    private ParquetFiles read(FooterSteps steps, String tableId) {
        NodeContext taking = node.during(TakeIn.partOf(node.store(), true));
        steps.read(taking, new TaskBoard(scheduler, new WritesInFlight(scheduler)), tableId, FILES, 2);
        return taking.parquet();
    }

    private void write(String file, int rows) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ParquetWriter writer = new ParquetWriter(SCHEMA.columns(), bytes);
        IntStream.range(0, rows).forEach(_ -> writer.write(new Object[] {1L}));
        writer.finish(file);
        objects.put(file, bytes.toByteArray());
    }

    private final class Lake extends ForwardingStore {
        Lake(ObjectStore inner) {
            super(inner);
        }

        @Override
        public Optional<ObjectEnd> readEnd(String location, int bytes) {
            asked.add(location);
            return super.readEnd(location, bytes);
        }

        @Override
        public Optional<ObjectInfo> stat(String location) {
            asked.add(location);
            return super.stat(location);
        }

        @Override
        public Capabilities capabilitiesOf(String location) {
            return Capabilities.AWS;
        }
    }
}
