package io.tidemark.engine.read;

/** A live row and its {@link Address}. */
@SuppressWarnings("ArrayRecordComponent")
record Row(long address, Object[] values) {}
