package io.tidemark.iceberg.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.iceberg.metadata.Json;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ExportInventoryTest {
    @Test
    void aManifestMustGiveAFileTheValuesOfItsPath() {
        ObjectNode served = (ObjectNode) Json.parse("""
                {"schemas": [{"type": "struct", "fields": [{"id": 2, "name": "depot", "required": false, "type": "long"}]}]}
                """);
        served.putObject(HandedFiles.ETAGS).put("/a", "tag");
        served.putObject(ExportInventory.FIELD).set("/a", ExportInventory.entry(file(Map.of(2, "042")), 0, false));
        ExportInventory inventory = new ExportInventory(served);

        assertThatCode(() -> inventory.requireCommitted("/a", file(Map.of(2, "42"))))
                .doesNotThrowAnyException();
        assertThatThrownBy(() -> inventory.requireCommitted("/a", file(Map.of(2, "58"))))
                .isInstanceOf(DamagedObjectException.class);
        assertThatThrownBy(() -> inventory.requireCommitted("/a", file(Map.of())))
                .isInstanceOf(DamagedObjectException.class);
    }

    @Test
    void anExportChecksTheValuesThatTheImportLeftUnchecked() {
        ParquetSource found = file(Map.of());
        ParquetSource committed = found.withBinding(found.binding().withUnchecked(true));
        for (boolean withBinding : new boolean[] {false, true}) {
            ObjectNode served = Json.object();
            served.putObject(ExportInventory.FIELD).set("/a", ExportInventory.entry(committed, 0, withBinding));

            assertThat(new ExportInventory(served).withCommittedBinding("/a", found))
                    .isEqualTo(committed);
        }
    }

    private static ParquetSource file(Map<Integer, String> pathValues) {
        return new ParquetSource("file:///a", 100, "tag", 10, 7, 1, new Binding(false, pathValues));
    }
}
