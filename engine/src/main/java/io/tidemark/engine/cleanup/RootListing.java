package io.tidemark.engine.cleanup;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.part.TablePaths;
import io.tidemark.store.ListPage;
import io.tidemark.store.ObjectStore;
import java.util.List;

/**
 * One listing of a table's root in each store, which answers for all the folders that fit into it. The long ones come last by
 * name. A store with the wrong disk shows nothing, which only leaves its garbage to a later round.
 */
record RootListing(String root, ListPage first) {
    static final RootListing NONE = new RootListing("", new ListPage(List.of(), ListPage.START));

    static RootListing of(ObjectStore store, TablePaths paths, int mostObjects) {
        try {
            return new RootListing(paths.root(), store.page(paths.root(), ListPage.START, mostObjects));
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.UNAVAILABLE) {
                throw e;
            }
            // An upload store that is away holds up only the listing of its own folder.
            return NONE;
        }
    }

    boolean hasAllOf(String folder) {
        return folder.startsWith(root) && first.hasAllOf(folder);
    }

    boolean showsEmpty(String folder) {
        return hasAllOf(folder) && objectsIn(folder).isEmpty();
    }

    List<String> objectsIn(String folder) {
        return first.locations().stream()
                .filter(location -> location.startsWith(folder))
                .toList();
    }
}
