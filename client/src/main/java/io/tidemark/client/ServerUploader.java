package io.tidemark.client;

import io.tidemark.client.http.Call;
import io.tidemark.client.http.Servers;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.part.Omissions;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.part.RowCheck;
import io.tidemark.format.part.TableSpec;
import io.tidemark.format.schema.Column;
import io.tidemark.format.text.MediaType;
import java.io.ByteArrayOutputStream;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/** Sends parts as Parquet to a server, for writers with no access to the store. */
final class ServerUploader implements Uploader {
    private final Servers servers;
    private final String tablePath;
    private final TableSpec first;

    ServerUploader(Servers servers, String tablePath, TableSpec first) {
        this.servers = servers;
        this.tablePath = tablePath;
        this.first = first;
    }

    @Override
    public String upload(PartKind kind, Iterator<Object[]> rows, Omissions omissions) {
        List<Column> columns = kind.columns(first.schema());
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        ParquetWriter file = new ParquetWriter(columns, body);
        RowCheck check = new RowCheck(columns);
        int count = 0;
        while (rows.hasNext()) {
            file.write(check.copyOf(rows.next(), ++count));
        }
        file.finish("part", omissions.takeFirst(count).asNotes());
        String path = tablePath + "/parts?kind=" + kind.word();
        return servers.json(Call.of("POST", path, MediaType.PARQUET, body.toByteArray())
                        .asLengthy()
                        // Only the id counts: the rows are not for a later table of the name.
                        .seeing(() -> Map.of(Call.SEEN, first.id() + ":0")))
                .path("part")
                .asText();
    }
}
