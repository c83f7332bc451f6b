package io.tidemark.client;

import io.tidemark.client.http.Call;
import io.tidemark.client.http.Servers;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.part.RowCheck;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.text.MediaType;
import java.io.ByteArrayOutputStream;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;

/** Sends parts as Parquet to a server, for writers with no access to the store. */
final class ServerUploader implements Uploader {
    private final Servers servers;
    private final String tablePath;
    private final Schema schema;

    ServerUploader(Servers servers, String tablePath, Schema schema) {
        this.servers = servers;
        this.tablePath = tablePath;
        this.schema = schema;
    }

    @Override
    public String upload(PartKind kind, Iterator<Object[]> rows) {
        List<Column> columns = kind.columns(schema);
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        ParquetWriter file = new ParquetWriter(columns, body);
        RowCheck check = new RowCheck(columns);
        for (int number = 1; rows.hasNext(); number++) {
            file.write(check.copyOf(rows.next(), number));
        }
        file.finish("part");
        String path = tablePath + "/parts?kind=" + kind.name().toLowerCase(Locale.ROOT);
        return servers.json(Call.of("POST", path, MediaType.PARQUET, body.toByteArray())
                        .asLengthy())
                .path("part")
                .asText();
    }
}
