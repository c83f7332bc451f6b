package io.tidemark.format.parquet.write;

import io.tidemark.format.parquet.footer.Leaf;
import io.tidemark.format.parquet.footer.Physical;
import java.io.IOException;
import java.util.function.Supplier;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageWriter;
import org.apache.parquet.column.statistics.SizeStatistics;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.column.statistics.geospatial.GeospatialStatistics;
import org.apache.parquet.io.api.Binary;
import org.jspecify.annotations.Nullable;

/** Feeds one of parquet-java's column writers, and collects the pages that it makes. */
final class LeafWriter implements PageWriter {
    private static final int MAX_BOUND_BYTES = 64;

    private final Leaf leaf;
    private final ChunkBuffer chunk;
    private final Statistics<?> statistics;
    private final Supplier<ColumnWriter> opener;
    private @Nullable ColumnWriter writer;

    LeafWriter(Leaf leaf, ColumnDescriptor descriptor, Supplier<ColumnWriter> opener) {
        this.leaf = leaf;
        this.chunk = new ChunkBuffer(leaf);
        this.statistics = Statistics.createStats(descriptor.getPrimitiveType());
        this.opener = opener;
    }

    /** A boolean, an integer, or the bits of a float. */
    void writeNumber(long bits, int repetition) {
        int definition = leaf.maxDefinition();
        switch (leaf.physical()) {
            case BOOLEAN -> writer().write(bits != 0, repetition, definition);
            case INT32 -> writer().write((int) bits, repetition, definition);
            case FLOAT -> writer().write(Float.intBitsToFloat((int) bits), repetition, definition);
            case DOUBLE -> writer().write(Double.longBitsToDouble(bits), repetition, definition);
            default -> writer().write(bits, repetition, definition);
        }
    }

    void writeBytes(byte[] value, int repetition) {
        writer().write(Binary.fromReusedByteArray(value), repetition, leaf.maxDefinition());
    }

    void writeNull(int repetition, int definition) {
        writer().writeNull(repetition, definition);
    }

    ChunkBuffer chunk() {
        return chunk;
    }

    org.apache.parquet.format.Statistics statistics() {
        org.apache.parquet.format.Statistics stored =
                new org.apache.parquet.format.Statistics().setNull_count(statistics.getNumNulls());
        boolean floating = leaf.physical() == Physical.FLOAT || leaf.physical() == Physical.DOUBLE;
        if (statistics.hasNonNullValue() && !floating && statistics.isSmallerThan(2 * MAX_BOUND_BYTES)) {
            stored.setMin_value(statistics.getMinBytes()).setMax_value(statistics.getMaxBytes());
        }
        return stored;
    }

    private ColumnWriter writer() {
        if (writer == null) {
            writer = opener.get();
        }
        return writer;
    }

    @Override
    public void writePage(
            BytesInput bytes,
            int values,
            int rows,
            Statistics<?> pageStatistics,
            SizeStatistics sizes,
            GeospatialStatistics geospatial,
            Encoding repetitions,
            Encoding definitions,
            Encoding encoding)
            throws IOException {
        writePage(bytes, values, rows, pageStatistics, repetitions, definitions, encoding);
    }

    @Override
    @SuppressWarnings("deprecation")
    public void writePage(
            BytesInput bytes,
            int values,
            int rows,
            Statistics<?> pageStatistics,
            Encoding repetitions,
            Encoding definitions,
            Encoding encoding)
            throws IOException {
        statistics.mergeStatistics(pageStatistics);
        byte[] body = bytes.toByteArray();
        chunk.addData(body, body.length, values, rows, encoding.usesDictionary());
    }

    @Override
    @SuppressWarnings("deprecation")
    public void writeDictionaryPage(DictionaryPage page) throws IOException {
        byte[] body = page.getBytes().toByteArray();
        chunk.addDictionary(body, body.length, page.getDictionarySize());
    }

    @Override
    @SuppressWarnings("deprecation")
    public void writePage(
            BytesInput bytes,
            int values,
            Statistics<?> pageStatistics,
            Encoding repetitions,
            Encoding definitions,
            Encoding encoding) {
        throw new UnsupportedOperationException("Pages need a row count");
    }

    @Override
    public void writePageV2(
            int rows,
            int nulls,
            int values,
            BytesInput repetitions,
            BytesInput definitions,
            Encoding encoding,
            BytesInput data,
            Statistics<?> pageStatistics) {
        throw new UnsupportedOperationException("Only version 1 pages are written");
    }

    @Override
    public long getMemSize() {
        return chunk.sizeInBytes();
    }

    @Override
    public long allocatedSize() {
        return chunk.sizeInBytes();
    }

    @Override
    public String memUsageString(String prefix) {
        return prefix + chunk.sizeInBytes();
    }
}
