package io.tidemark.simulation.reports;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.engine.cluster.server.Caller;
import io.tidemark.engine.cluster.server.TableDefinition;
import io.tidemark.engine.command.DropTable;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.format.part.PartKind;
import io.tidemark.simulation.cluster.Client;
import io.tidemark.simulation.cluster.Machine;
import io.tidemark.simulation.model.Cargo;
import io.tidemark.simulation.world.Hold;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.catalog.marked.LiveNames;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a table's name means, through crashes, losses and drops. */
class NamesTest {
    private static final TableDefinition OTHER = new TableDefinition("other", Story.TAGGED, Retention.DEFAULT);

    @Test
    void noInstantOfADroppedTableNamesRowsOfTheNext() {
        Story.tell(Story.TAGGED, story -> {
            Client first = story.client.create(OTHER);
            long old = write(first);
            first.execute(new DropTable());

            Client second = story.client.create(OTHER);

            assertThat(write(second)).isGreaterThan(old);
            assertThatThrownBy(() -> second.read(null, ReadOptions.LATEST.withAt(old), Duration.ZERO))
                    .hasMessageContaining("expired");
        });
    }

    @Test
    void aTableThatCanBeReadIsListedThoughItsMakerHasDied() {
        Story.tell(Story.TAGGED, story -> {
            Hold listing = story.hold(call -> call.writes() && call.subject().startsWith("catalog/@tables/"));
            story.meanwhile(maker -> maker.create(OTHER));
            story.reach(listing);
            restartServers(story);

            story.client.ask("table", (server, _) -> server.table(OTHER.name()));

            assertThat(new LiveNames(story.client.store()).list()).contains(OTHER.name());
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLossOfTheWholeCatalogFreesNoName(boolean ofAnOlderRelease) {
        Story.tell(Story.TAGGED, story -> {
            write(story.client.create(OTHER));
            if (ofAnOlderRelease) {
                lose("witness/@names/", story);
                restartServers(story);
            }
            story.cluster.servers().forEach(Machine::crash);
            lose("catalog/", story);
            restartServers(story);

            assertThatThrownBy(() -> story.client.ask("table", (server, _) -> server.table(OTHER.name())))
                    .isInstanceOf(DamagedObjectException.class);
            assertThatThrownBy(() -> story.client.create(OTHER)).isInstanceOf(DamagedObjectException.class);
        });
    }

    @Test
    void aVisitDoesNotHideALostEntry() {
        Story.tell(Story.TAGGED, story -> {
            write(story.client.create(OTHER));
            lose("catalog/other/", story);
            restartServers(story);

            for (Machine machine : story.cluster.servers()) {
                assertThatThrownBy(
                                () -> story.client.through(machine).ask("table", (server, _) -> server.table("other")))
                        .isInstanceOf(DamagedObjectException.class)
                        .hasMessageContaining("catalog/other/");
            }
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTableWhoseEntryIsLostIsNotDropped(boolean byId) {
        Story.tell(Story.TAGGED, story -> {
            Client client = story.client.create(OTHER);
            TableState table = client.table();
            lose("catalog/other/", story);

            assertThatThrownBy(() -> client.ask("drop", (server, _) -> {
                        if (byId) {
                            server.dropTableAsOf(table, table.instant(), Caller.PRESENT);
                        } else {
                            server.dropTable(table, false, Caller.PRESENT);
                        }
                        return table;
                    }))
                    .isInstanceOf(DamagedObjectException.class)
                    .hasMessageContaining("catalog/other/");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLostEntryOfADroppedTableFreesNoInstant(boolean diedBeforeUnlisting) {
        Story.tell(Story.TAGGED, story -> {
            Client first = story.client.create(OTHER);
            long old = write(first);
            String id = first.table().id();
            first.execute(new DropTable());
            if (diedBeforeUnlisting) {
                story.client.process().sleep(Duration.ofSeconds(2));
                lose("witness/@dropped/", story);
                new LiveNames(story.client.store()).add(OTHER.name(), id);
            }
            lose("catalog/other/", story);

            assertThat(story.client.create(OTHER).table().instant()).isGreaterThan(old);
        });
    }

    private static long write(Client client) {
        Cargo part = client.upload(client.table().spec(), PartKind.ROWS, List.<Object[]>of(Story.row(1, "a")));
        return client.commit(client.newRequest(List.of(part), true));
    }

    private static void lose(String folder, Story story) {
        ObjectStore store = story.client.store();
        store.delete(store.list(folder, Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .toList());
    }

    private static void restartServers(Story story) {
        story.cluster.servers().forEach(Machine::crash);
        story.cluster.servers().forEach(Machine::restart);
        story.client.process().sleep(Duration.ofSeconds(5));
    }
}
