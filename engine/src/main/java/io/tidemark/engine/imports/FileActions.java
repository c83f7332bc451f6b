package io.tidemark.engine.imports;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.HeapGate;
import io.tidemark.engine.Storage;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schemas;
import io.tidemark.store.ForeignLog;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectInfo;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the log of a Delta table or of a Spark stream from its end, until it has the last word on some files. */
final class FileActions {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Pattern DELTA_ENTRY =
            Pattern.compile("0{2}(\\d{18})(?:\\.json|(\\.checkpoint[.\\d]*\\.parquet))");
    private static final Pattern STREAM_ENTRY = Pattern.compile("(\\d{1,18})(\\.compact)?");
    private static final Pattern ABSOLUTE = Pattern.compile("^(/|[a-z][a-z0-9]*:/)");

    private static final List<Column> CHECKPOINT = Schemas.create(
                    List.of(new ColumnDefinition(
                            "add", "struct<path:string,deletionVector:struct<storageType:string>>", false)),
                    List.of())
            .columns();

    /** @param whole whether it is, or is a part of, a list of all the files that were then live */
    private record Entry(ObjectInfo object, long version, boolean whole) {}

    private final Storage context;
    private final ImportPolicy policy;
    private final ForeignLog log;

    /** Their locations, by their paths inside the table. */
    private final Map<String, String> files = new LinkedHashMap<>();

    private final Map<String, Boolean> live = new HashMap<>();

    FileActions(Storage context, ImportPolicy policy, ForeignLog log, List<String> locations) {
        this.context = context;
        this.policy = policy;
        this.log = log;
        for (String location : locations) {
            String inside = location.substring(log.table().length());
            files.put(Locations.isFileUri(location) ? decode(inside) : inside, location);
        }
    }

    /** One that the log has removed, has deleted rows of, or does not have at all. */
    Optional<String> firstNotLive() {
        long wholeAt = -1;
        for (Entry entry : newestFirst()) {
            if (live.size() == files.size() || entry.version < wholeAt) {
                break;
            }
            read(entry).forEach(live::putIfAbsent);
            wholeAt = entry.whole ? entry.version : wholeAt;
        }
        return files.keySet().stream()
                .filter(path -> !live.getOrDefault(path, false))
                .map(files::get)
                .findFirst();
    }

    private List<Entry> newestFirst() {
        Pattern names = log.kind() == ForeignLog.Kind.DELTA ? DELTA_ENTRY : STREAM_ENTRY;
        return context.store().list(log.folder(), Integer.MAX_VALUE).stream()
                .<Entry>mapMulti((object, entries) -> {
                    Matcher name = names.matcher(
                            object.location().substring(log.folder().length()));
                    if (name.matches()) {
                        entries.accept(new Entry(object, Long.parseLong(name.group(1)), name.group(2) != null));
                    }
                })
                .sorted(Comparator.comparingLong(Entry::version).reversed())
                .toList();
    }

    /** For each of the files that the entry names, whether it leaves it live and whole. */
    private Map<String, Boolean> read(Entry entry) {
        String location = policy.check(entry.object.location());
        try {
            return location.endsWith(".parquet")
                    ? readCheckpoint(location)
                    : HeapGate.during(context.scheduler(), entry.object.size(), location, () -> readLines(location));
        } catch (DamagedObjectException e) {
            throw ErrorCode.INVALID.error("Cannot tell which of the table's files are live. " + e.getMessage(), e);
        }
    }

    private Map<String, Boolean> readCheckpoint(String location) {
        Map<String, Boolean> said = new HashMap<>();
        ParquetFiles parquet = context.parquet();
        parquet.open(parquet.inspectUnchecked(location, _ -> Binding.BY_NAME))
                .rows(CHECKPOINT)
                .forEachRemaining(row -> {
                    if (row[0] instanceof Map<?, ?> add && add.get("path") instanceof String path) {
                        note(said, path, add.get("deletionVector") == null);
                    }
                });
        return said;
    }

    private Map<String, Boolean> readLines(String location) {
        Map<String, Boolean> said = new HashMap<>();
        byte[] bytes = context.store().get(location);
        boolean stream = log.kind() == ForeignLog.Kind.SPARK_STREAM;
        // A stream's entry begins with the version of its format.
        int start = stream ? Math.min(bytes.length, "v1".length()) : 0;
        try (MappingIterator<JsonNode> actions =
                JSON.readerFor(JsonNode.class).readValues(bytes, start, bytes.length - start)) {
            while (actions.hasNextValue()) {
                JsonNode action = actions.nextValue();
                JsonNode add = stream ? action : action.path("add");
                note(said, add.path("path").asText(), !add.hasNonNull("deletionVector"));
                note(said, action.path("remove").path("path").asText(), false);
            }
        } catch (IOException e) {
            throw new DamagedObjectException(location, "it is not JSON", e);
        }
        return said;
    }

    /** A commit that removes a file and adds it again leaves it as it was added. */
    private void note(Map<String, Boolean> said, String uri, boolean isLive) {
        String path = decode(uri);
        // The table may have moved since an absolute path was written.
        if (ABSOLUTE.matcher(uri).find()) {
            while (!files.containsKey(path) && path.contains("/")) {
                path = path.substring(path.indexOf('/') + 1);
            }
        }
        if (files.containsKey(path)) {
            said.merge(path, isLive, Boolean::logicalOr);
        }
    }

    private static String decode(String uri) {
        try {
            return URLDecoder.decode(uri.replace("+", "%2B"), StandardCharsets.UTF_8);
        } catch (IllegalArgumentException notEncoded) {
            return uri;
        }
    }
}
