package io.tidemark.format.text;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.tidemark.core.ErrorCode;
import io.tidemark.format.schema.Column;
import java.io.IOException;
import java.util.List;
import java.util.function.LongConsumer;

/** Reads rows that are JSON objects by column name. */
public final class JsonRowReader {
    private final List<Column> columns;
    private final ColumnNames names;
    private final LongConsumer built;

    public JsonRowReader(List<Column> columns) {
        this(columns, JsonValues.UNMETERED);
    }

    JsonRowReader(List<Column> columns, LongConsumer built) {
        this.built = built;
        this.columns = columns;
        this.names = new ColumnNames(columns);
    }

    /** Reads the row at the parser's current token. */
    public Object[] read(JsonParser json) throws IOException {
        if (json.currentToken() != JsonToken.START_OBJECT) {
            throw ErrorCode.INVALID.error("A row must be a JSON object, but this is " + JsonValues.describe(json));
        }
        return JsonValues.readObject(columns, names, json, built);
    }
}
