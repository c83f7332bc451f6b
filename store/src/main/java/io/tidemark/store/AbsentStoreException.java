package io.tidemark.store;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;

/** A store that was set up is not at its address. That says nothing of its objects, and it may come back. */
public final class AbsentStoreException extends TidemarkException {
    AbsentStoreException(String address, String sign) {
        this(address, sign, "");
    }

    AbsentStoreException(String address, String sign, String wayOut) {
        super(
                ErrorCode.UNAVAILABLE,
                "Cannot use the store " + address + ": " + sign + ". Mount its disk, or restore it if it was emptied."
                        + wayOut,
                null);
    }
}
