package io.tidemark.format.text;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.tidemark.core.ErrorCode;
import io.tidemark.format.schema.Column;
import java.io.IOException;
import java.util.List;
import java.util.function.LongConsumer;

/** Reads rows that are JSON objects by column name. */
public final class JsonRowReader implements JsonLines.Item<Object[]> {
    private final List<Column> columns;
    private final ColumnNames names;
    private final InputRules rules;
    private final TextReading reading;

    /** For a server's reply. */
    public JsonRowReader(List<Column> columns) {
        this(columns, InputRules.NONE, TextReading.ofReply());
    }

    JsonRowReader(List<Column> columns, InputRules rules, LongConsumer built) {
        this(columns, rules, new TextReading(rules, built));
    }

    private JsonRowReader(List<Column> columns, InputRules rules, TextReading reading) {
        this.rules = rules;
        this.reading = reading;
        this.columns = columns;
        this.names = new ColumnNames(columns);
    }

    /** Reads the row at the parser's current token. */
    @Override
    public Object[] read(JsonParser json) throws IOException {
        if (json.currentToken() != JsonToken.START_OBJECT) {
            throw ErrorCode.INVALID.error("A row must be a JSON object, but this is " + JsonValues.describe(json));
        }
        Object[] row = JsonValues.readObject(columns, names, json, reading, reading::enter);
        reading.endRow();
        return row;
    }

    @Override
    public boolean takesDocuments() {
        return columns.stream().anyMatch(column -> column.name().equalsIgnoreCase("instant"))
                && columns.stream().anyMatch(column -> column.name().equalsIgnoreCase("columns"));
    }

    /** A row may leave out its nulls, so only a column that no row names is missing. */
    @Override
    public void finish() {
        if (columns.stream().anyMatch(reading::wasNamed)) {
            rules.checkTextColumns(columns, position -> reading.wasNamed(columns.get(position)));
            reading.endFile(columns);
        }
    }
}
