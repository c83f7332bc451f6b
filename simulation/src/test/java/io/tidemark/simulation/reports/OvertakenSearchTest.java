package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.TAGGED;
import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.command.AddColumn;
import io.tidemark.engine.command.DropIndex;
import io.tidemark.engine.commit.ReplacedValues;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.part.OfferedPart;
import io.tidemark.format.part.Part;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.simulation.cluster.Client;
import io.tidemark.simulation.model.Cargo;
import io.tidemark.simulation.model.Write;
import io.tidemark.simulation.world.Hold;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A write whose search for values that it would wipe is cut short can be repeated. */
class OvertakenSearchTest {
    @Test
    void byCleanup() {
        Story.tell(TAGGED, story -> {
            String searched = story.fileOf(story.write(row(1, null)));
            story.write(row(2, null));
            TableState table = story.client.table();
            Hold read = story.hold(
                    call -> call.from().startsWith("server") && call.subject().equals(searched));
            CompletableFuture<ErrorCode> failure = story.meanwhile(writer -> search(writer, table));
            story.reach(read);
            story.compact();
            story.cleanAll();
            read.release();
            assertThat(story.outcomeOf(failure)).isEqualTo(ErrorCode.UNAVAILABLE);
        });
    }

    @Test
    void byTheDropOfItsIndex() {
        Story.tell(TAGGED, story -> {
            story.write(row(1, null));
            story.build(Layout.HASH, "id");
            TableState table = story.client.table();
            story.client.execute(new DropIndex(table.index("id").id()));
            assertThat(search(story.client, table)).isEqualTo(ErrorCode.UNAVAILABLE);
        });
    }

    @Test
    void byACommitThatBringsAValue() {
        Story.tell(TAGGED, story -> {
            Cargo narrow = story.upload(story.spec(), row(1, "old"));
            story.client.execute(new AddColumn(new ColumnDefinition("grams", "long", false)));
            String searched = story.fileOf(story.write(row(2, "other", 5L)));
            Hold read = story.hold(
                    call -> call.from().startsWith("server") && call.subject().equals(searched));
            CompletableFuture<TidemarkException> failure = story.meanwhile(writer ->
                    catchThrowableOfType(TidemarkException.class, () -> writer.commit(story.request(narrow))));
            story.reach(read);
            story.write(row(1, "new", 7L));
            read.release();
            assertThat(story.outcomeOf(failure)).hasMessageContaining("[grams]");
        });
    }

    @Test
    void byAFileThatIsAway() {
        Story.tell(TAGGED, story -> {
            Write narrow = story.request(story.upload(story.spec(), row(1, "old")));
            story.client.execute(new AddColumn(new ColumnDefinition("grams", "long", false)));
            String searched = story.fileOf(story.write(row(2, "other", 5L)));
            story.cluster.faults().hide(searched, Duration.ofMinutes(1));
            assertThat(Client.succeeds(() -> story.client.commit(narrow))).isFalse();
            story.client.process().sleep(Duration.ofMinutes(1));
            story.client.commit(narrow);
        });
    }

    private static ErrorCode search(Client writer, TableState table) {
        ParquetSource input = table.retainedFiles().toList().getLast().source();
        return writer.ask(
                "search",
                (server, _) -> catchThrowableOfType(
                                TidemarkException.class,
                                () -> new ReplacedValues(table, server.reader(table))
                                        .requireNoneLostBy(List.of(OfferedPart.lacking(
                                                new Part(input, null, Map.of()), List.of(TAGGED.column("tag"))))))
                        .code());
    }
}
