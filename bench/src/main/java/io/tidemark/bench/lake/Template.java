package io.tidemark.bench.lake;

import io.tidemark.bench.rig.ImitatedS3;
import io.tidemark.bench.workload.Rows;
import io.tidemark.bench.workload.Workload;
import io.tidemark.store.Slice;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.OffsetIndex;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;
import org.apache.parquet.schema.MessageType;

/**
 * A whole wide file, which lends its payload columns to others. Each of those has narrow columns of its own from the same
 * writer, so it is the file that the writer would have made of its rows, yet under 1% of it is stored.
 */
final class Template {
    private static final byte[] MAGIC = "PAR1".getBytes(StandardCharsets.US_ASCII);

    /** A chunk in its new place, and how far it has moved. */
    private record Moved(ColumnChunk chunk, long shift, Indexes indexes) {}

    /** The end of a file, where its chunks' page indexes are. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Indexes(long start, byte[] bytes) {
        byte[] read(long offset, int length) {
            int from = Math.toIntExact(offset - start);
            return Arrays.copyOfRange(bytes, from, from + length);
        }
    }

    private final ImitatedS3 s3;
    private final StockParquet writer;
    private final Workload workload;
    private final MessageType narrowSchema;
    private final WrittenFile whole;
    private final Indexes indexes;

    Template(ImitatedS3 s3, StockParquet writer, Workload workload, WrittenFile whole) {
        this.s3 = s3;
        this.writer = writer;
        this.workload = workload;
        this.narrowSchema = writer.schemaOf(workload.rows().columns().subList(0, Rows.NARROW_COLUMNS));
        this.whole = whole;
        RowGroup last = whole.footer().getRow_groups().getLast();
        long end = startOf(last.getColumns().getFirst()) + last.getTotal_compressed_size();
        this.indexes = new Indexes(end, s3.lake().read(new Slice(whole.key(), end, whole.size() - end)));
    }

    /** Writes a file of as many rows as the template has. */
    WrittenFile write(String key, long firstSerial) {
        try {
            return new Copy(key).write(firstSerial);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static long startOf(ColumnChunk chunk) {
        ColumnMetaData pages = chunk.getMeta_data();
        return pages.isSetDictionary_page_offset() ? pages.getDictionary_page_offset() : pages.getData_page_offset();
    }

    private static List<String> plainColumnsOf(RowGroup group) {
        return group.getColumns().stream()
                .map(ColumnChunk::getMeta_data)
                .filter(column -> !column.isSetDictionary_page_offset())
                .map(column -> column.getPath_in_schema().getFirst())
                .toList();
    }

    private static long bytesOf(List<ColumnChunk> chunks) {
        return chunks.stream()
                .mapToLong(chunk -> chunk.getMeta_data().getTotal_compressed_size())
                .sum();
    }

    private final class Copy {
        private final String key;
        private final ByteArrayOutputStream own = new ByteArrayOutputStream();
        private final List<Slice> pieces = new ArrayList<>();
        private final List<Moved> chunks = new ArrayList<>();
        private int ownInPieces;
        private long borrowed;

        Copy(String key) {
            this.key = key;
        }

        WrittenFile write(long firstSerial) throws IOException {
            FileMetaData footer = whole.footer().deepCopy();
            own.write(MAGIC);
            long serial = firstSerial;
            for (RowGroup group : footer.getRow_groups()) {
                writeGroup(group, serial);
                serial += group.getNum_rows();
            }
            writePageIndexes();
            int footerStart = own.size();
            Util.writeFileMetaData(footer, own);
            BytesUtils.writeIntLittleEndian(own, own.size() - footerStart);
            own.write(MAGIC);
            endOwnPiece();
            s3.putInPieces(key, own.toByteArray(), pieces);
            return new WrittenFile(key, position(), footer);
        }

        private void writeGroup(RowGroup group, long firstSerial) throws IOException {
            byte[] file = writer.toBytes(
                    narrowSchema,
                    LongStream.range(firstSerial, firstSerial + group.getNum_rows())
                            .mapToObj(serial -> workload.rows().narrowRow(workload.keyOf(serial), serial)),
                    plainColumnsOf(group));
            List<ColumnChunk> narrow = WrittenFile.of(key, file)
                    .footer()
                    .getRow_groups()
                    .getFirst()
                    .getColumns();
            List<ColumnChunk> all = group.getColumns();
            List<ColumnChunk> payload = all.subList(narrow.size(), all.size());
            group.setFile_offset(position());

            move(narrow, new Indexes(0, file));
            own.write(file, MAGIC.length, (int) bytesOf(narrow));
            endOwnPiece();
            pieces.add(new Slice(whole.key(), startOf(payload.getFirst()), bytesOf(payload)));
            move(payload, indexes);
            borrowed += bytesOf(payload);

            for (int column = 0; column < narrow.size(); column++) {
                all.set(column, narrow.get(column));
            }
            group.setTotal_compressed_size(bytesOf(all));
            group.setTotal_byte_size(all.stream()
                    .mapToLong(chunk -> chunk.getMeta_data().getTotal_uncompressed_size())
                    .sum());
        }

        /** Gives adjacent chunks the offsets that they have at the end of the file so far. */
        private void move(List<ColumnChunk> adjacent, Indexes theirs) {
            long shift = position() - startOf(adjacent.getFirst());
            for (ColumnChunk chunk : adjacent) {
                ColumnMetaData pages = chunk.getMeta_data();
                pages.setData_page_offset(pages.getData_page_offset() + shift);
                if (pages.isSetDictionary_page_offset()) {
                    pages.setDictionary_page_offset(pages.getDictionary_page_offset() + shift);
                }
                chunks.add(new Moved(chunk, shift, theirs));
            }
        }

        private void writePageIndexes() throws IOException {
            for (Moved moved : chunks) {
                ColumnChunk chunk = moved.chunk();
                if (chunk.isSetColumn_index_offset()) {
                    byte[] index = moved.indexes().read(chunk.getColumn_index_offset(), chunk.getColumn_index_length());
                    chunk.setColumn_index_offset(position());
                    own.write(index);
                }
            }
            for (Moved moved : chunks) {
                ColumnChunk chunk = moved.chunk();
                OffsetIndex index = Util.readOffsetIndex(new ByteArrayInputStream(
                        moved.indexes().read(chunk.getOffset_index_offset(), chunk.getOffset_index_length())));
                index.getPage_locations().forEach(page -> page.setOffset(page.getOffset() + moved.shift()));
                chunk.setOffset_index_offset(position());
                Util.writeOffsetIndex(index, own);
                chunk.setOffset_index_length((int) (position() - chunk.getOffset_index_offset()));
            }
        }

        private void endOwnPiece() {
            pieces.add(new Slice(key, ownInPieces, own.size() - ownInPieces));
            ownInPieces = own.size();
        }

        private long position() {
            return own.size() + borrowed;
        }
    }
}
