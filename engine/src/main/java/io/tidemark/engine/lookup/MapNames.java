package io.tidemark.engine.lookup;

import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.StoredMaps;
import io.tidemark.store.ListPage;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.TableState;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** No record names a map. Its name follows from its file, so it takes no room in the table's state, and any map may be deleted. */
public final class MapNames {
    /** A row of a smaller file costs little without a map. */
    private static final long LEAST_FILE_BYTES = 4 << 20;

    private static final int LISTED_AT_ONCE = 1 << 18;

    private static final Pattern FILE_ID = Pattern.compile("-([0-9]{1,18})$");

    private MapNames() {}

    /** Null if the file gets no map. The hash comes first, which spreads the names over a bucket. */
    public static @Nullable String of(TableState state, DataFile file) {
        ParquetSource source = file.source();
        return source.etag() == null || source.size() <= LEAST_FILE_BYTES
                ? null
                : state.paths().maps() + HexFormat.of().formatHex(StoredMaps.identityOf(source), 0, Long.BYTES) + "-"
                        + file.id();
    }

    public static void delete(ObjectStore store, TableState state, List<DataFile> files) {
        List<String> maps = files.stream()
                .map(file -> of(state, file))
                .filter(Objects::nonNull)
                .toList();
        if (!maps.isEmpty()) {
            store.delete(maps);
        }
    }

    /** The maps that were stored after their files had expired, or whose files have changed. */
    public static List<String> strays(ObjectStore store, TableState state) {
        return ListPage.allOf(store, state.paths().maps(), LISTED_AT_ONCE)
                .flatMap(List::stream)
                .filter(location -> !isOfARetainedFile(state, location))
                .toList();
    }

    public static boolean isOfARetainedFile(TableState state, String location) {
        Matcher id = FILE_ID.matcher(location);
        return id.find()
                && state.file(Long.parseLong(id.group(1))) instanceof DataFile file
                && location.equals(of(state, file));
    }
}
