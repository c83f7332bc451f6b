package io.tidemark.format.parquet.footer;

import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.KeyValue;
import org.jspecify.annotations.Nullable;

/**
 * Where one column of one row group lies.
 *
 * @param indexLength the length of its offset index, or 0 if it has none
 * @param seal set if Tidemark wrote it, and then every page must carry a matching {@code PageSeal}
 */
public record Chunk(
        Leaf leaf,
        long start,
        long end,
        int rows,
        long values,
        CompressionCodec codec,
        long indexStart,
        int indexLength,
        @Nullable Integer seal) {
    /** The key of the seal in a chunk's metadata. It ends in the version of the scheme. */
    public static final String SEAL_KEY = "tidemark.seal.1";

    public long length() {
        return end - start;
    }

    /** @param dataEnd where the footer starts */
    static Chunk of(ColumnChunk chunk, Leaf leaf, int rows, long dataEnd) {
        ColumnMetaData metadata = chunk.getMeta_data();
        if (chunk.isSetCrypto_metadata()
                || metadata == null
                || (chunk.isSetFile_path() && !chunk.getFile_path().isEmpty())) {
            throw new IllegalArgumentException("column '" + leaf.name() + "' is encrypted or lies in another file");
        }
        if (metadata.getCodec() == CompressionCodec.LZO) {
            throw new IllegalArgumentException("column '" + leaf.name() + "' uses LZO, which is not supported");
        }
        // Some writers give 0 for "no dictionary".
        long dictionary = metadata.getDictionary_page_offset();
        long start =
                dictionary > 0 ? Math.min(dictionary, metadata.getData_page_offset()) : metadata.getData_page_offset();
        long values = metadata.getNum_values();
        boolean sound = inside(start, metadata.getTotal_compressed_size(), dataEnd)
                && metadata.getType() == leaf.physical().thrift()
                && (leaf.maxRepetition() == 0 ? values == rows : values >= rows)
                && (chunk.getOffset_index_length() == 0
                        || inside(chunk.getOffset_index_offset(), chunk.getOffset_index_length(), dataEnd));
        if (!sound) {
            throw new IllegalArgumentException("the entry for column '" + leaf.name() + "' does not fit the file");
        }
        return new Chunk(
                leaf,
                start,
                start + metadata.getTotal_compressed_size(),
                rows,
                values,
                metadata.getCodec(),
                chunk.getOffset_index_offset(),
                chunk.getOffset_index_length(),
                seal(metadata));
    }

    /** The least that gives this chunk again. */
    ColumnChunk essence() {
        ColumnMetaData metadata =
                new ColumnMetaData(leaf.physical().thrift(), List.of(), List.of(), codec, values, 0, length(), start);
        if (seal != null) {
            metadata.addToKey_value_metadata(
                    new KeyValue(SEAL_KEY).setValue(HexFormat.of().toHexDigits(seal)));
        }
        return new ColumnChunk(0)
                .setMeta_data(metadata)
                .setOffset_index_offset(indexStart)
                .setOffset_index_length(indexLength);
    }

    private static boolean inside(long start, long length, long dataEnd) {
        return start >= Trailer.MAGIC_BYTES && length > 0 && length <= dataEnd - start;
    }

    private static @Nullable Integer seal(ColumnMetaData metadata) {
        for (KeyValue entry : Objects.requireNonNullElse(metadata.getKey_value_metadata(), List.<KeyValue>of())) {
            if (entry.getKey().equals(SEAL_KEY)) {
                return HexFormat.fromHexDigits(entry.getValue());
            }
        }
        return null;
    }
}
