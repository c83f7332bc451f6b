package io.tidemark.format.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.format.parquet.footer.Chunk;
import io.tidemark.format.parquet.footer.Footer;
import io.tidemark.format.parquet.footer.Trailer;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FooterEssenceTest {
    @ParameterizedTest
    @CsvSource({"org.apache.spark.version,2.4.0", "org.apache.spark.legacyDateTime,''", "writer.date.proleptic,false"})
    void itGivesTheSameFooterAndHasNoValues(String note, String value) throws IOException {
        ColumnMetaData column = new ColumnMetaData(
                        Type.INT32, List.of(), List.of("day"), CompressionCodec.ZSTD, 7, 90, 60, 30)
                .setDictionary_page_offset(4)
                .setStatistics(new Statistics().setMin_value("secret".getBytes(StandardCharsets.UTF_8)))
                .setKey_value_metadata(List.of(new KeyValue(Chunk.SEAL_KEY).setValue("8000abcd")));
        ColumnChunk chunk = new ColumnChunk(4)
                .setMeta_data(column)
                .setOffset_index_offset(70)
                .setOffset_index_length(9);
        List<SchemaElement> schema = List.of(
                new SchemaElement("root").setNum_children(1),
                new SchemaElement("day").setType(Type.INT32).setConverted_type(ConvertedType.DATE));
        FileMetaData whole = new FileMetaData(1, schema, 7, List.of(new RowGroup(List.of(chunk), 90, 7)))
                .setKey_value_metadata(
                        List.of(new KeyValue(note).setValue(value), new KeyValue("pandas").setValue("secret")));
        Footer footer = Footer.of(Trailer.encode("file", 100, whole), whole);

        Trailer essence = Trailer.encode("file", 100, footer.essenceOf(whole));

        Footer again = Footer.of(essence, essence.decode());
        assertThat(again.groups()).isEqualTo(footer.groups());
        assertThat(again.safeFrom()).isNotEmpty().isEqualTo(footer.safeFrom());
        assertThat(new String(essence.bytes(), StandardCharsets.ISO_8859_1)).doesNotContain("secret");
    }
}
