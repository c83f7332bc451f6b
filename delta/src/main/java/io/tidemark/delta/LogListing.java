package io.tidemark.delta;

import io.tidemark.core.MissingObjectException;
import io.tidemark.store.ObjectInfo;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The log's files as one piece of work sees them. Kernel lists twice for a version, and passes on no tags. */
final class LogListing {
    private final TableFolder table;
    private final NavigableMap<String, ObjectInfo> byName = new TreeMap<>();
    private @Nullable String listedFrom;

    LogListing(TableFolder table) {
        this.table = table;
    }

    /** As if the log had no other files. */
    LogListing(TableFolder table, List<ObjectInfo> files) {
        this(table);
        files.forEach(this::add);
        listedFrom = "";
    }

    Collection<ObjectInfo> from(String name) {
        if (listedFrom == null || name.compareTo(listedFrom) < 0) {
            byName.clear();
            table.logFrom(name, TableFolder.FULL_PAGE).forEachOrdered(this::add);
            listedFrom = name;
        }
        return byName.tailMap(name).values();
    }

    /** Asks the store only for a file that was not listed, such as a sidecar. */
    ObjectInfo describe(String location) {
        return byName.get(TableFolder.nameOf(location)) instanceof ObjectInfo listed
                        && listed.location().equals(location)
                ? listed
                : table.store().stat(location).orElseThrow(() -> new MissingObjectException(location));
    }

    private void add(ObjectInfo file) {
        byName.put(TableFolder.nameOf(file.location()), file);
    }
}
