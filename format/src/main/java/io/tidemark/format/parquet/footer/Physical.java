package io.tidemark.format.parquet.footer;

/** Parquet's physical types, under a name that does not clash with the table's {@code Type}. */
public enum Physical {
    BOOLEAN(1),
    INT32(4),
    INT64(8),
    INT96(12),
    FLOAT(4),
    DOUBLE(8),
    BYTE_ARRAY(0),
    FIXED_LEN_BYTE_ARRAY(0);

    private final int width;

    Physical(int width) {
        this.width = width;
    }

    /** The bytes of one decoded value, or 0 if the type does not say. */
    public int width() {
        return width;
    }

    public org.apache.parquet.format.Type thrift() {
        return org.apache.parquet.format.Type.valueOf(name());
    }
}
