package io.tidemark.store;

/** An object's last bytes, and which version they are of. */
@SuppressWarnings("ArrayRecordComponent")
public record ObjectEnd(ObjectInfo info, byte[] bytes) {}
