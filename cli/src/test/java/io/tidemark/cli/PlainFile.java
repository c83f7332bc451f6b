package io.tidemark.cli;

import io.tidemark.format.parquet.footer.Trailer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;

/** A Parquet file of one column, id, with no compression. Without a checksum, any order of its rows has one size and footer. */
final class PlainFile {
    private PlainFile() {}

    /** The ids from {@code first} to {@code last}, which may count down. */
    static byte[] of(long first, long last) {
        return of(first, last, false);
    }

    static byte[] of(long first, long last, boolean withChecksum) {
        int rows = (int) Math.abs(last - first) + 1;
        ByteBuffer values = ByteBuffer.allocate(rows * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        for (int i = 0; i < rows; i++) {
            values.putLong(first <= last ? first + i : first - i);
        }
        try {
            ByteArrayOutputStream file = new ByteArrayOutputStream();
            file.write(Trailer.magic());
            int start = file.size();
            PageHeader header = new PageHeader(PageType.DATA_PAGE, values.capacity(), values.capacity())
                    .setData_page_header(new DataPageHeader(rows, Encoding.PLAIN, Encoding.RLE, Encoding.RLE));
            if (withChecksum) {
                CRC32 crc = new CRC32();
                crc.update(values.array());
                header.setCrc((int) crc.getValue());
            }
            Util.writePageHeader(header, file);
            file.write(values.array());
            long length = file.size() - start;
            ColumnChunk chunk = new ColumnChunk(start)
                    .setMeta_data(new ColumnMetaData(
                            Type.INT64,
                            List.of(Encoding.PLAIN),
                            List.of("id"),
                            CompressionCodec.UNCOMPRESSED,
                            rows,
                            length,
                            length,
                            start));
            List<SchemaElement> schema = List.of(
                    new SchemaElement("root").setNum_children(1),
                    new SchemaElement("id").setType(Type.INT64).setRepetition_type(FieldRepetitionType.REQUIRED));
            FileMetaData footer =
                    new FileMetaData(1, schema, rows, List.of(new RowGroup(List.of(chunk), length, rows)));
            file.write(Trailer.encode("", file.size(), footer).bytes());
            return file.toByteArray();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
