package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.plan.Filter;
import io.tidemark.engine.plan.Planner;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.simulation.cluster.Cluster;
import io.tidemark.simulation.model.Cargo;
import io.tidemark.timeline.state.TableState;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConfirmedBoundsTest {
    private static final List<Object[]> ROWS = List.of(row(0, "first"), row(1, "zebra"));

    @Test
    void ofManyImportedFilesAPlanKeepsJustTheOneWhoseBoundsHideAMatch() {
        Story.tell(Story.TAGGED, story -> {
            List<Cargo> files = new ArrayList<>(List.of(story.client.writeFile("false", Story.TAGGED, ROWS)));
            story.cluster.putInLake(files.getFirst().name(), withAFalseGreatestTag());
            for (int id = 2; id < 40; id++) {
                files.add(story.client.writeFile(Story.TAGGED, List.<Object[]>of(row(id, "other"))));
            }
            story.client.commit(story.client.newRequest(files, false));

            Filter filter =
                    Filter.Comparison.oneOf(IndexTerms.of(List.of(Story.TAGGED.column("tag"))), List.of("zebra"));
            List<String> planned = story.client.ask("plan", (server, _) -> {
                TableState state = server.table(Cluster.TABLE);
                return new Planner(server.reader(Cluster.TABLE), state, state.instant())
                        .plan(filter, _ -> {}).files().stream()
                                .map(file -> file.source().location())
                                .toList();
            });

            assertThat(planned).containsExactly(files.getFirst().name());
        });
    }

    private static byte[] withAFalseGreatestTag() {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ParquetWriter writer = new ParquetWriter(Story.TAGGED.columns(), bytes);
        ROWS.forEach(writer::write);
        int footerLength = writer.finish("file").footerLength();
        String file = bytes.toString(ISO_8859_1);
        int footer = file.length() - footerLength;
        return (file.substring(0, footer) + file.substring(footer).replace("zebra", "first")).getBytes(ISO_8859_1);
    }
}
