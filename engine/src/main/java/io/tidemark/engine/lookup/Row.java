package io.tidemark.engine.lookup;

/** A live row and its {@link Address}. */
@SuppressWarnings("ArrayRecordComponent")
record Row(long address, Object[] values) {}
