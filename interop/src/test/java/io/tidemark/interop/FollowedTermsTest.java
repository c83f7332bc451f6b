package io.tidemark.interop;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.IndexDefinition;
import io.tidemark.client.Match;
import io.tidemark.client.Read;
import io.tidemark.client.Rows;
import io.tidemark.interop.source.RestCatalogServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.StreamSupport;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.parquet.GenericParquetWriter;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.DataWriter;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.StructType;
import org.apache.iceberg.variants.ShreddedObject;
import org.apache.iceberg.variants.Variant;
import org.apache.iceberg.variants.VariantMetadata;
import org.apache.iceberg.variants.Variants;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Indexes on the fields of a followed Iceberg table, and the plans that use them. */
@Tag("slow")
class FollowedTermsTest {
    private static final Schema SCHEMA = new Schema(
            optional(1, "to", StructType.of(optional(3, "postcode", Types.StringType.get()))),
            optional(
                    2,
                    "legs",
                    Types.ListType.ofOptional(4, StructType.of(optional(5, "km", Types.IntegerType.get())))));

    @Test
    void aFieldIsKnownByItsId(@TempDir Path folder) throws Exception {
        try (RestCatalogServer catalog = new RestCatalogServer(
                        folder.resolve("catalog"), folder.resolve("lake").toString());
                RESTCatalog lake = StockClients.connect("lake", catalog.uri(), Map.of())) {
            Path properties = catalog.restProperties(folder.resolve("lake.properties"));
            if (!lake.namespaceExists(Namespace.of("db"))) {
                lake.createNamespace(Namespace.of("db"));
            }
            Table source = lake.createTable(TableIdentifier.of("db", "trips"), SCHEMA);
            append(source, "N1 9GU", 1);
            append(source, "n19gu", 2);
            append(source, "M1 1AE", 3);
            try (TestCluster cluster =
                            new TestCluster(folder, "cluster", options -> options.catalog("lake", properties));
                    RESTCatalog served = StockClients.connect(cluster.url(0), Map.of("warehouse", "files"))) {
                cluster.command("follow", "trips", "lake.db.trips");
                cluster.command("index", "create", "trips", "legs[].km");
                cluster.command("index", "create", "trips", "upper(no_spaces(to.postcode))");
                assertThat(filesFor(served, Expressions.equal("to.postcode", "n19gu")))
                        .isEqualTo(2);
                assertThat(filesFor(served, Expressions.startsWith("to.postcode", "M1 1")))
                        .isEqualTo(1);
                assertThat(filesFor(served, Expressions.greaterThan("to.postcode", "_")))
                        .isEqualTo(3);
                cluster.command("index", "create", "trips", "to.postcode");
                assertThat(filesFor(served, Expressions.equal("to.postcode", "n19gu")))
                        .isEqualTo(1);

                source.updateSchema()
                        .renameColumn("to.postcode", "zip")
                        .updateColumn("legs.element.km", Types.LongType.get())
                        .commit();
                source.updateSchema()
                        .addColumn("to", "postcode", Types.StringType.get())
                        .commit();
                append(source, "n19gu", 3L);
                assertThat(filesFor(served, Expressions.equal("to.zip", "n19gu")))
                        .isEqualTo(1);
                var table = cluster.client.table("trips");
                assertThat(table.index("to_postcode").status().columns()).containsExactly("to.zip");
                try (Rows rows = table.index("legs_km")
                        .lookup(Match.equalTo(3), Read.latest().columns("to.zip", "to.postcode"))) {
                    assertThat(rows.toList())
                            .containsExactly(new Object[] {"M1 1AE", null}, new Object[] {null, "n19gu"});
                }
                assertThat(table.index("upper_no_spaces_to_postcode").verify().exact())
                        .isTrue();

                assertVariantIsIndexed(source, cluster);
            }
        }
    }

    private static void assertVariantIsIndexed(Table source, TestCluster cluster) throws Exception {
        source.updateProperties().set("format-version", "3").commit();
        source.updateSchema().addColumn("body", Types.VariantType.get()).commit();
        Schema written = source.schema().select("body");
        VariantMetadata names = Variants.metadata("ref");
        ShreddedObject body = Variants.object(names);
        body.put("ref", Variants.of("R1"));
        DataWriter<org.apache.iceberg.data.Record> writer = Parquet.writeData(
                        source.io().newOutputFile(source.locationProvider().newDataLocation("variant.parquet")))
                .schema(written)
                .withSpec(source.spec())
                .createWriterFunc(GenericParquetWriter::create)
                .build();
        try (writer) {
            writer.write(GenericRecord.create(written).copy("body", Variant.of(names, body)));
        }
        source.newAppend().appendFile(writer.toDataFile()).commit();

        var table = cluster.client.table("trips");
        assertThat(cluster.scan("trips")).hasSize(13);
        table.createIndex(IndexDefinition.of("ref", "body['ref']")).awaitReady();
        source.updateSchema().renameColumn("body", "payload").commit();
        assertThat(cluster.command("query", "trips", "payload['ref'] = 'R1'", "--columns", "payload"))
                .contains("{\"ref\":\"R1\"}", "1 row ");
        assertThat(table.index("ref").verify().exact()).isTrue();
    }

    /** The other two rows keep the file's bounds from ruling it out. */
    private static void append(Table source, String postcode, Object km) {
        List<Object[]> rows = List.of(
                new Object[] {Map.of("postcode", postcode), List.of(Map.of("km", km))},
                new Object[] {Map.of("postcode", "A"), List.of()},
                new Object[] {Map.of("postcode", "z"), null});
        source.newAppend().appendFile(StockClients.writeFile(source, rows)).commit();
    }

    private static long filesFor(RESTCatalog served, Expression filter) throws IOException {
        try (var files = served.loadTable(TableIdentifier.of("default", "trips"))
                .newScan()
                .filter(filter)
                .planFiles()) {
            return StreamSupport.stream(files.spliterator(), false).count();
        }
    }
}
