package io.tidemark.timeline.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.SystemScheduler;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.LargeTables;
import io.tidemark.timeline.change.FilesPacked;
import io.tidemark.timeline.change.IndexDropped;
import io.tidemark.timeline.change.LevelRaised;
import io.tidemark.timeline.change.TableDropped;
import io.tidemark.timeline.state.TableState;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointPagesTest {
    private static final String PAGES = "log/t/pages/";
    private static final int PAGE_FILES = 10;

    @AutoClose
    private final SystemScheduler scheduler = new SystemScheduler();

    private final MemoryStore objects = new MemoryStore();
    private final AtomicInteger requests = new AtomicInteger();
    private final Set<Object> unreadable = new HashSet<>();
    private final ObjectStore store = (ObjectStore) Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                requests.incrementAndGet();
                if (method.getName().equals("get") && unreadable.contains(arguments[0])) {
                    throw ErrorCode.UNAVAILABLE.error("A bad sector");
                }
                try {
                    return method.invoke(objects, arguments);
                } catch (InvocationTargetException e) {
                    throw e.getCause();
                }
            });
    private final TableLog log = new TableLog(store, "t");
    private final TableState table = LargeTables.of(50, PAGE_FILES);

    @ParameterizedTest
    @ValueSource(ints = {50, 5000})
    void aCheckpointAsksTheStoreOnlyAboutWhatHasChanged(int files) {
        TableState before = LargeTables.of(files, PAGE_FILES);
        write(log, 1, before);
        TableState after = withoutFirstFile(before);
        requests.set(0);

        write(log, 2, after);

        assertThat(requests)
                .as("a sample, and a put and a look for the page, its twin and the rest")
                .hasValue(7);
        requests.set(0);
        assertSame(log.checkpoints().read(2, before, scheduler), after);
        assertThat(requests).as("for a server that has the earlier state").hasValue(2);
    }

    @Test
    void aTrimDeletesThePagesThatHaveLeftAndNoneThatALaterCheckpointNeeds() {
        TableState later = withoutFirstFile(table);
        later = LargeTables.apply(later, new IndexDropped(later.index("id").id()));
        TableLog successor = new TableLog(store, "t");
        write(log, 1, table);
        write(successor, 2, later);

        log.trimThrough(1);
        assertSame(read(1), table);
        assertSame(read(2), later);

        successor.trimThrough(2);
        assertSame(read(2), later);
        assertThat(pages()).as("five of files and one of a run, with twins").hasSize(12);
        assertThat(later.files().keepsExpiredPaths()).isFalse();

        new Timeline(successor, scheduler)
                .keepOnlyACheckpoint(new Head(
                        3,
                        "3",
                        LargeTables.apply(later, new TableDropped(false)).emptied()));
        assertThat(pages()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"lost", "flipped", "swapped"})
    void eitherCopyOfAPageMayGoBadAndIsWrittenAgain(String fault) {
        write(log, 1, table);
        List<String> pages = pages();
        int slot = 1;
        for (String page : pages) {
            byte[] sound = objects.get(page);
            byte[] bad = objects.get(pages.get((pages.indexOf(page) + 2) % pages.size()));
            if (fault.equals("flipped")) {
                bad = sound.clone();
                bad[bad.length / 2] ^= 1;
            }
            objects.delete(List.of(page));
            if (!fault.equals("lost")) {
                objects.put(page, bad);
            }

            assertSame(read(slot), table);

            for (int i = 0; i < 4 * pages.size(); i++) {
                write(log, ++slot, table);
            }
            assertThat(objects.get(page)).isEqualTo(sound);
        }
    }

    @Test
    void theLossOfAllPagesIsNamedAndTheNextCheckpointMakesUpForIt() {
        write(log, 1, table);
        objects.delete(pages());
        assertThatThrownBy(() -> read(1))
                .isInstanceOf(DamagedObjectException.class)
                .hasMessageContaining(PAGES);

        write(log, 2, table);

        assertSame(read(2), table);
    }

    @Test
    void fromLevelSevenNoPageOfFilesIsPlainAndATrimDestroysTheKeyOfOneThatHasLeft() {
        TableState raised = LargeTables.apply(table, new LevelRaised(7));
        TableState later = withoutFirstFile(raised);
        write(log, 1, raised);
        List<String> before = keys();
        assertThat(pages())
                .filteredOn(page -> page.contains("files-"))
                .isNotEmpty()
                .allMatch(page -> new Envelope("TMEN", 1).begins(objects.get(page)));
        requests.set(0);

        write(log, 2, later);

        assertThat(requests)
                .as("a put and a look for each copy of the keys, and a listing, more")
                .hasValue(12);
        assertSame(read(1), raised);
        log.trimThrough(2);
        assertSame(read(2), later);
        assertThat(before.stream().filter(key -> !keys().contains(key)).map(key -> key.split("[- ]")[0]))
                .containsExactly("checkpoint", "files");
    }

    @Test
    void keysThatCannotBeReadComeFromTheirTwin() {
        TableState raised = LargeTables.apply(table, new LevelRaised(7));
        write(log, 1, raised);
        unreadable.add(objects.list("log/t/keys/", 1).getFirst().location());

        assertSame(read(1), raised);
    }

    private List<String> keys() {
        return objects.list("log/t/keys/", 9).stream()
                .map(found -> new Envelope("TMKY", 1).open(objects.get(found.location()), found.location()))
                .flatMap(body -> StandardCharsets.UTF_8.decode(body).toString().lines())
                .distinct()
                .toList();
    }

    private static TableState withoutFirstFile(TableState state) {
        TableState expired = LargeTables.expire(state, 0);
        assertThat(expired.files().keepsExpiredPaths()).isTrue();
        return LargeTables.apply(expired, FilesPacked.of(expired, 0, PAGE_FILES));
    }

    private static void write(TableLog writer, int slot, TableState state) {
        writer.writeCheckpoint(new Head(slot, Character.toString(slot), state), 20);
    }

    private Head read(long slot) {
        return new TableLog(store, "t").readCheckpoint(slot, scheduler);
    }

    private static void assertSame(Head read, TableState written) {
        assertThat(Smile.write(read.state())).isEqualTo(Smile.write(written));
    }

    private List<String> pages() {
        return objects.list(PAGES, Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .toList();
    }
}
