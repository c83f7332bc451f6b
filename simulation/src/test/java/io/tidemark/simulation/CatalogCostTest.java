package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.cluster.server.Caller;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.cluster.server.TableDefinition;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What names cost among many tables. It uses only the server's methods, so it runs on any kind of catalog. */
class CatalogCostTest {
    private static final Schema SCHEMA = Schemas.create(List.of(new ColumnDefinition("id", "long", true)), List.of());

    @Test
    void amongFiveThousandTables() {
        new Turns(Turns.StoreKind.SELF_HOSTED).run(turns -> {
            List<Turns.Node> nodes = List.of(turns.startServer(), turns.startServer(), turns.startServer());
            Turns.Node node = nodes.getFirst();
            Server server = node.server();
            turns.on(node.context(), server::tableNames);
            BiConsumer<String, Supplier<?>> print = (what, work) -> {
                Turns.Count count = turns.count(() -> turns.on(node.context(), work));
                System.err.println("COST " + what + ": " + count.turns() + " turns, "
                        + count.requests().size() + " requests");
            };
            List<Integer> numbers = IntStream.range(0, 5000).boxed().toList();
            Turns.Count all = turns.count(() -> turns.user()
                    .map(
                            numbers,
                            96,
                            number -> turns.on(
                                    nodes.get(number % 3).context(),
                                    () -> create(nodes.get(number % 3).server(), "t" + number))));
            System.err.println("COST 5,000 creations, 96 at once: " + all.turns() + " turns, "
                    + all.requests().size() + " requests");
            print.accept("a new name", () -> create(server, "new"));
            print.accept("an unknown name", () -> server.findTable("unknown"));
            print.accept("a drop", () -> {
                server.dropTable(server.table("new"), false, Caller.PRESENT);
                return true;
            });
            print.accept("a name again", () -> create(server, "new"));
            Turns.Node cold = turns.startServer();
            System.err.println("COST a cold server's first table: "
                    + turns.count(() ->
                                    turns.on(cold.context(), () -> cold.server().table("t7")))
                            .turns());
            assertThat(turns.on(node.context(), server::tableNames)).hasSize(5001);
        });
    }

    private static TableState create(Server server, String name) {
        return server.createTable(new TableDefinition(name, SCHEMA, Retention.DEFAULT));
    }
}
