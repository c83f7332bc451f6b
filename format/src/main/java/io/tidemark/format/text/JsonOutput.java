package io.tidemark.format.text;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Types;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;

/** Rows as JSON objects: in one document that also gives the instant and the types, or one a line. */
final class JsonOutput implements TextOutput {
    private static final ObjectMapper FIELDS = new ObjectMapper()
            .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .disable(SerializationFeature.FLUSH_AFTER_WRITE_VALUE);

    private interface Step {
        void run() throws IOException;
    }

    private final JsonGenerator json;
    private final List<Column> columns;
    private final List<SerializedString> names;
    private final boolean lines;
    private final boolean exact;

    private JsonOutput(OutputStream output, List<Column> columns, boolean lines, boolean exact) {
        try {
            this.json = JsonValues.FACTORY.createGenerator(output).setRootValueSeparator(null);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        this.columns = columns;
        this.names = columns.stream()
                .map(column -> new SerializedString(column.name()))
                .toList();
        this.lines = lines;
        this.exact = exact;
    }

    static JsonOutput lines(OutputStream output, List<Column> columns) {
        return new JsonOutput(output, columns, true, false);
    }

    static JsonOutput document(OutputStream output, List<Column> columns, long instant, boolean exact) {
        JsonOutput document = new JsonOutput(output, columns, false, exact);
        unchecked(() -> document.begin(instant));
        return document;
    }

    private void begin(long instant) throws IOException {
        json.writeStartObject();
        json.writeNumberField("instant", instant);
        json.writeArrayFieldStart("columns");
        for (Column column : columns) {
            json.writeStartObject();
            json.writeStringField("name", column.name());
            json.writeStringField("type", Types.name(column.type()));
            json.writeEndObject();
        }
        json.writeEndArray();
        json.writeArrayFieldStart("rows");
    }

    @Override
    public void write(Object[] row) {
        unchecked(() -> {
            json.writeStartObject();
            for (int i = 0; i < columns.size(); i++) {
                json.writeFieldName(names.get(i));
                JsonValues.write(columns.get(i).type(), row[i], json, exact);
            }
            json.writeEndObject();
            if (lines) {
                json.writeRaw('\n');
            }
        });
    }

    @Override
    public void writeLater(List<Object[]> rows, OutputStream target) {
        JsonOutput later = new JsonOutput(target, columns, lines, exact);
        unchecked(() -> {
            for (Object[] row : rows) {
                later.json.writeRaw(lines ? "" : ",");
                later.write(row);
            }
            later.json.close();
        });
    }

    @Override
    public void flush() {
        unchecked(json::flush);
    }

    @Override
    public void finishWith(Map<String, ?> fields) {
        unchecked(() -> {
            if (!lines) {
                json.writeEndArray();
                for (Map.Entry<String, ?> field : fields.entrySet()) {
                    json.writeFieldName(field.getKey());
                    FIELDS.writeValue(json, field.getValue());
                }
                json.writeEndObject();
                json.writeRaw('\n');
            }
            json.close();
        });
    }

    private static void unchecked(Step step) {
        try {
            step.run();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
