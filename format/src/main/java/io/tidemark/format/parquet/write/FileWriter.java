package io.tidemark.format.parquet.write;

import io.tidemark.format.parquet.footer.Chunk;
import io.tidemark.format.parquet.footer.Trailer;
import io.tidemark.format.parquet.page.PageSeal;
import io.tidemark.format.parquet.write.ChunkBuffer.BufferedPage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.OffsetIndex;
import org.apache.parquet.format.PageEncodingStats;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** Lays out a file: the chunks as they come, then all the offset indexes together, then the footer. */
public final class FileWriter {
    /** The release that last changed the bytes. A repair makes a file again exactly, and an older node must be able to. */
    private static final String CREATED_BY = "tidemark version 0.5.0";

    /** These wrote the same bytes but for their name. */
    private static final List<String> EARLIER_WRITERS = List.of("tidemark version 0.4.0");

    private static final int OUTPUT_BUFFER_BYTES = 64 << 10;
    private static final long FOOTER_BYTES_PER_CHUNK = 1 << 10;

    @SuppressWarnings("ArrayRecordComponent")
    private record PendingIndex(ColumnChunk chunk, byte[] bytes) {}

    private final OutputStream out;
    private final ByteArrayOutputStream buffer = new ByteArrayOutputStream(256);
    private final List<RowGroup> groups = new ArrayList<>();
    private final List<PendingIndex> indexes = new ArrayList<>();
    private List<ColumnChunk> chunks = new ArrayList<>();
    private long position;

    public FileWriter(OutputStream out) {
        this.out = out;
        buffer.writeBytes(Trailer.magic());
        position = buffer.size();
    }

    public static boolean wrote(FileMetaData file) {
        return String.valueOf(file.getCreated_by()).startsWith("tidemark version ");
    }

    /** What it keeps for the footer. */
    public long memoryBytes() {
        return FOOTER_BYTES_PER_CHUNK * indexes.size();
    }

    void addChunk(ChunkBuffer chunk, Statistics statistics) throws IOException {
        int seal = 0;
        for (BufferedPage page : chunk.pages()) {
            seal = 31 * seal + page.header().getCrc();
        }
        long start = position;
        long uncompressed = 0;
        long values = 0;
        List<PageLocation> locations = new ArrayList<>();
        for (BufferedPage page : chunk.pages()) {
            byte[] header = PageSeal.encode(page.header(), seal, position, page.firstRow());
            if (page.header().isSetData_page_header()) {
                locations.add(new PageLocation(position, header.length + page.body().length, page.firstRow()));
                values += page.header().getData_page_header().getNum_values();
            }
            uncompressed += header.length + page.header().getUncompressed_page_size();
            write(header);
            write(page.body());
        }
        List<PageEncodingStats> encodings = encodings(chunk);
        ColumnMetaData metadata = new ColumnMetaData(
                        chunk.leaf().physical().thrift(),
                        Stream.concat(
                                        Stream.of(Encoding.RLE),
                                        encodings.stream().map(PageEncodingStats::getEncoding))
                                .distinct()
                                .toList(),
                        chunk.leaf().path(),
                        CompressionCodec.ZSTD,
                        values,
                        uncompressed,
                        position - start,
                        locations.get(0).getOffset())
                .setStatistics(statistics)
                .setEncoding_stats(encodings)
                .setKey_value_metadata(List.of(
                        new KeyValue(Chunk.SEAL_KEY).setValue(HexFormat.of().toHexDigits(seal))));
        if (metadata.getData_page_offset() > start) {
            metadata.setDictionary_page_offset(start);
        }
        ColumnChunk entry = new ColumnChunk(0).setMeta_data(metadata);
        ByteArrayOutputStream index = new ByteArrayOutputStream();
        Util.writeOffsetIndex(new OffsetIndex(locations), index);
        indexes.add(new PendingIndex(entry, index.toByteArray()));
        chunks.add(entry);
    }

    void endGroup(int rows) {
        long uncompressed = chunks.stream()
                .mapToLong(chunk -> chunk.getMeta_data().getTotal_uncompressed_size())
                .sum();
        long compressed = chunks.stream()
                .mapToLong(chunk -> chunk.getMeta_data().getTotal_compressed_size())
                .sum();
        groups.add(new RowGroup(chunks, uncompressed, rows)
                .setFile_offset(position - compressed)
                .setTotal_compressed_size(compressed));
        chunks = new ArrayList<>();
    }

    /** @param isOriginal the footer names an earlier release as its writer if that makes it pass this test */
    public Trailer finish(
            String location,
            List<SchemaElement> elements,
            Map<String, String> notes,
            @Nullable Predicate<Trailer> isOriginal)
            throws IOException {
        for (PendingIndex index : indexes) {
            index.chunk().setOffset_index_offset(position).setOffset_index_length(index.bytes().length);
            write(index.bytes());
        }
        FileMetaData metadata = new FileMetaData(
                        1,
                        elements,
                        groups.stream().mapToLong(RowGroup::getNum_rows).sum(),
                        groups)
                .setCreated_by(CREATED_BY)
                .setColumn_orders(elements.stream()
                        .filter(SchemaElement::isSetType)
                        .map(leaf -> ColumnOrder.TYPE_ORDER(new TypeDefinedOrder()))
                        .toList());
        notes.forEach((key, value) -> metadata.addToKey_value_metadata(new KeyValue(key).setValue(value)));
        Trailer trailer = Trailer.encode(location, position, metadata);
        for (int i = 0; isOriginal != null && i < EARLIER_WRITERS.size(); i++) {
            Trailer earlier = Trailer.encode(location, position, metadata.setCreated_by(EARLIER_WRITERS.get(i)));
            trailer = isOriginal.test(earlier) ? earlier : trailer;
        }
        write(trailer.bytes());
        buffer.writeTo(out);
        out.flush();
        return trailer;
    }

    /** Readers skip a row group by its dictionary only if these counts show that every page uses it. */
    private static List<PageEncodingStats> encodings(ChunkBuffer chunk) {
        List<PageEncodingStats> counts = new ArrayList<>();

        for (BufferedPage page : chunk.pages()) {
            PageHeader header = page.header();
            Encoding encoding = header.isSetData_page_header()
                    ? header.getData_page_header().getEncoding()
                    : Encoding.PLAIN;
            PageEncodingStats current = counts.stream()
                    .filter(count -> count.getPage_type() == header.getType() && count.getEncoding() == encoding)
                    .findFirst()
                    .orElse(null);
            if (current == null) {
                counts.add(new PageEncodingStats(header.getType(), encoding, 1));
            } else {
                current.setCount(current.getCount() + 1);
            }
        }
        return counts;
    }

    private void write(byte[] bytes) throws IOException {
        buffer.writeBytes(bytes);
        position += bytes.length;
        if (buffer.size() >= OUTPUT_BUFFER_BYTES) {
            buffer.writeTo(out);
            buffer.reset();
        }
    }
}
