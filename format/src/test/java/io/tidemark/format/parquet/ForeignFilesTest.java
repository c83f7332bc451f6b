package io.tidemark.format.parquet;

import io.tidemark.format.parquet.footer.StoredFile;
import io.tidemark.format.parquet.footer.Trailer;
import io.tidemark.format.schema.RandomValues;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Type;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.api.Binary;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The lean reader against parquet-java, on what parquet-java writes under random settings. */
@Tag("slow")
class ForeignFilesTest {
    private static final List<CompressionCodecName> CODECS = List.of(
            CompressionCodecName.UNCOMPRESSED,
            CompressionCodecName.SNAPPY,
            CompressionCodecName.GZIP,
            CompressionCodecName.ZSTD,
            CompressionCodecName.LZ4_RAW,
            CompressionCodecName.LZ4);
    private static final String FIELDS = """
            optional binary text (STRING); required int32 u8 (INTEGER(8,false)); optional int32 u32 (INTEGER(32,false));
            optional int64 u64 (INTEGER(64,false)); optional int64 millis (TIMESTAMP(MILLIS,true));
            optional int64 nanos (TIMESTAMP(NANOS,false)); optional binary varying (DECIMAL(20,2));
            optional fixed_len_byte_array(5) fixed (DECIMAL(11,3)); optional boolean flag; optional double real;
            repeated int32 bare; repeated group pairs { optional int64 x; repeated binary y (STRING); }
            """;

    static IntStream seeds() {
        return IntStream.range(0, 48);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void readsAsParquetJavaDoes(int seed, @TempDir Path folder) throws IOException {
        Fixture fixture = new Fixture();
        Random random = new Random(seed);
        String name = write(fixture, folder, seed, 1 + random.nextInt(4_000));
        List<Object[]> expected = fixture.reference(name, folder);
        if (random.nextBoolean()) {
            removeOffsetIndexes(fixture, name);
        }
        Schema schema = fixture.schemaOf(name);

        fixture.assertReads(fixture.files.inspect(name, schema), schema.columns(), expected, random);
    }

    /** The seed picks the codec, the page version and the encodings. Returns the file's location. */
    static String write(Fixture fixture, Path folder, int seed, int rows) throws IOException {
        Random random = new Random(seed * 31L);
        int distinct = 1 << random.nextInt(14);
        int nullOneIn = 1 << random.nextInt(12);
        fixture.writeForeign(
                folder.resolve("foreign"),
                FIELDS,
                options -> options.withCompressionCodec(CODECS.get(seed % 6))
                        .withWriterVersion(WriterVersion.values()[seed / 6 % 2])
                        .withDictionaryEncoding(seed / 12 % 2 == 0)
                        .withByteStreamSplitEncoding(seed / 24 % 2 == 0)
                        .withPageWriteChecksumEnabled(false)
                        .withDictionaryPageSize(64 << random.nextInt(10))
                        .withPageRowCountLimit(7 + random.nextInt(500))
                        .withMinRowCountForPageSizeCheck(1)
                        .withRowGroupRowCountLimit(100 + random.nextInt(6_000)),
                rows,
                (group, row) ->
                        fill(group, new Random(random.nextInt(distinct) * 7919L), random.nextInt(nullOneIn) == 0));
        return "foreign";
    }

    private static void fill(Group group, Random random, boolean nulls) {
        group.add("u8", random.nextInt(256));
        if (nulls) {
            return;
        }
        byte[] five = new byte[5];
        random.nextBytes(five);
        five[0] >>= 3;
        group.append("text", (String) new RandomValues(random).value(Type.Primitive.STRING))
                .append("u32", random.nextInt())
                .append("u64", random.nextLong())
                .append("millis", random.nextLong() >> 20)
                .append("nanos", (random.nextLong() >> 12) * 1000)
                .append(
                        "varying",
                        Binary.fromConstantByteArray(BigInteger.valueOf(random.nextLong() >> random.nextInt(64))
                                .toByteArray()))
                .append("fixed", Binary.fromConstantByteArray(five))
                .append("flag", random.nextBoolean())
                .append("real", random.nextGaussian());
        for (int i = random.nextInt(4); i > 0; i--) {
            group.add("bare", random.nextInt());
            Group pair = group.addGroup("pairs");
            if (random.nextBoolean()) {
                pair.append("x", random.nextLong()).append("y", "a").append("y", "b" + i);
            }
        }
    }

    static void removeOffsetIndexes(Fixture fixture, String name) throws IOException {
        byte[] bytes = fixture.store.get(name);
        Trailer trailer = Trailer.find(new StoredFile(fixture.store, name, null), bytes.length);
        FileMetaData metadata = trailer.decode();
        metadata.getRow_groups()
                .forEach(group -> group.getColumns().forEach(chunk -> {
                    chunk.unsetOffset_index_offset();
                    chunk.unsetOffset_index_length();
                }));
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        out.write(bytes, 0, (int) trailer.start());
        out.write(Trailer.encode(name, trailer.start(), metadata).bytes());
        fixture.store.put(name, out.toByteArray());
    }
}
