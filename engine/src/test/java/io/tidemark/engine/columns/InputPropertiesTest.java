package io.tidemark.engine.columns;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableHeader;
import java.util.List;
import org.junit.jupiter.api.Test;

class InputPropertiesTest {
    private static final Schema SCHEMA = Schemas.create(
            List.of(new ColumnDefinition("id", "long", true), new ColumnDefinition("grams", "long", false)),
            List.of("id"));
    private static final TableHeader OF_AN_EARLIER_RELEASE =
            new TableHeader("1", "t", SCHEMA, Retention.DEFAULT, false);

    @Test
    void theKeyOfATableWithNoNoteOfItsGuessesIsUnconfirmedUntilItIsDeclared() {
        Column id = SCHEMA.column("id");
        assertThat(InputProperties.unconfirmed(OF_AN_EARLIER_RELEASE)).containsExactly(id);
        assertThat(InputProperties.unconfirmed(declaring("grams"))).containsExactly(id);
        assertThat(InputProperties.unconfirmed(declaring("id"))).isEmpty();
    }

    @Test
    void aNewTablesKeyIsDeclared() {
        assertThat(InputProperties.unconfirmed(InputProperties.forNewTable(OF_AN_EARLIER_RELEASE)))
                .isEmpty();
    }

    private static TableHeader declaring(String column) {
        TableHeader table = OF_AN_EARLIER_RELEASE;
        return table.withProperties(
                table.properties().plusAll(InputProperties.declaring(table, List.of(SCHEMA.column(column)))));
    }
}
