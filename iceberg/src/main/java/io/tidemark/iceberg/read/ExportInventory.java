package io.tidemark.iceberg.read;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Values;
import io.tidemark.iceberg.metadata.IcebergSchemas;
import io.tidemark.iceberg.metadata.Json;
import java.util.Map;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.util.JsonUtil;

/**
 * What the timeline knows of a snapshot's files, which an export holds against what it reads. Manifests have no
 * checksums, and Avro takes a file that was cut short for one that ends there.
 *
 * @param served the metadata for an export.
 */
public record ExportInventory(JsonNode served) {
    static final String FIELD = "tidemark-files";

    private static final String DEAD_ROWS = "dead-rows";
    private static final String FOOTER_CHECKSUM = "footer-checksum";
    private static final String BINDING = "binding";
    /** Apart from the binding, in which the command of release 0.4.0 would refuse it. */
    private static final String UNCHECKED = "unchecked";

    private static final String DIGEST = "digest";
    private static final String OUTSIDE = "outside-store";
    private static final String PATH_VALUES = "path-values";

    static ObjectNode entry(ParquetSource committed, long deadRows, boolean withBinding) {
        ObjectNode entry = Json.object();
        if (withBinding) {
            entry.set(BINDING, JsonUtil.mapper().valueToTree(committed.binding().withUnchecked(false)));
        }
        if (committed.binding().unchecked()) {
            entry.put(UNCHECKED, true);
        }
        ObjectNode values = entry.putObject(PATH_VALUES);
        committed.binding().constants().forEach((id, text) -> values.put(id.toString(), text));
        return entry.put(DEAD_ROWS, deadRows)
                .put(FOOTER_CHECKSUM, committed.footerChecksum())
                .put(DIGEST, committed.digest())
                .put(OUTSIDE, committed.outsideStore());
    }

    /** Whether the file is known to be one that the cluster never deletes. */
    public boolean outlastsTheTable(String path) {
        return entryOf(path).path(OUTSIDE).asBoolean();
    }

    /** @param deadRows by the path of each data file that the list's manifests name */
    public void requireListed(String manifestList, Map<String, Long> deadRows) {
        JsonNode etags = served.path(HandedFiles.ETAGS);
        if (deadRows.size() != etags.size() || !deadRows.keySet().stream().allMatch(etags::has)) {
            throw new DamagedObjectException(
                    manifestList,
                    "it or one of its manifests does not name the table's " + etags.size() + " data files");
        }
        deadRows.forEach((path, listed) -> {
            long dead = entryOf(path).path(DEAD_ROWS).asLong();
            if (dead != listed) {
                throw new DamagedObjectException(
                        manifestList, "it leads to " + listed + " deleted rows of " + path + ", which has " + dead);
            }
        });
    }

    public void requireCommitted(String path, ParquetSource found) {
        JsonNode entry = entryOf(path);
        String digest = found.digest();
        if (!served.path(HandedFiles.ETAGS).path(path).asText().equals(found.etag())
                || entry.path(FOOTER_CHECKSUM).asInt() != found.footerChecksum()
                || (digest != null && !digest.equals(entry.path(DIGEST).asText(digest)))) {
            throw new DamagedObjectException(path, "it is not the file that was committed");
        }
        if (!areSame(entry.path(PATH_VALUES), found.binding().constants())) {
            throw new DamagedObjectException(path, "its manifest gives it other values than its path had");
        }
    }

    public ParquetSource withCommittedDigest(String path, ParquetSource found) {
        return entryOf(path).path(DIGEST).textValue() instanceof String digest && found.etag() instanceof String etag
                ? found.withIdentity(etag, digest)
                : found;
    }

    /** It has the bindings only if a file cannot be read as an Iceberg reader would. */
    public ParquetSource withCommittedBinding(String path, ParquetSource found) {
        JsonNode binding = entryOf(path).path(BINDING);
        Binding committed =
                binding.isObject() ? JsonUtil.mapper().convertValue(binding, Binding.class) : found.binding();
        return found.withBinding(
                committed.withUnchecked(entryOf(path).path(UNCHECKED).asBoolean()));
    }

    /** A path may spell a value otherwise, as 07 for 7. */
    private boolean areSame(JsonNode committed, Map<Integer, String> listed) {
        return committed.size() == listed.size()
                && listed.entrySet().stream().allMatch(value -> {
                    String text = committed.path(value.getKey().toString()).textValue();
                    return text != null
                            && (text.equals(value.getValue())
                                    || respelled(value.getKey(), text).equals(value.getValue()));
                });
    }

    private String respelled(int columnId, String text) {
        Type type = IcebergSchemas.columnsOf(SchemaParser.fromJson(served.at("/schemas/0"))).stream()
                .filter(column -> column.id() == columnId)
                .findFirst()
                .orElseThrow()
                .type();
        return Values.text(type, Values.parse(type, text));
    }

    private JsonNode entryOf(String path) {
        return served.path(FIELD).path(path);
    }
}
