package io.tidemark.store.health;

import io.tidemark.core.ErrorCode;
import java.util.Collections;

/** How many stores a process knew to be retired at some moment. What it found after that may have gone with the next one. */
public record RetiredStores(StoreHealth stores, int count) {

    public static RetiredStores of(StoreHealth stores) {
        return new RetiredStores(
                stores, stores.hasFurtherStores() ? Collections.frequency(stores.standings(), Standing.RETIRED) : 0);
    }

    /** It makes no request, so it may run under a table's lock. */
    public void requireNoMore() {
        if (of(stores).count > count) {
            throw ErrorCode.UNAVAILABLE.error("A store was retired meanwhile. Repeat the request.");
        }
    }
}
