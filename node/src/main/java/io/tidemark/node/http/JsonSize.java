package io.tidemark.node.http;

/** Tells the heap that a JSON body will take before it is parsed, since a tree can be fifty times its text. */
final class JsonSize {
    private static final int OBJECT_BYTES = 144;
    private static final int ARRAY_BYTES = 104;
    private static final int FIELD_BYTES = 48;

    /** Its node, and what a route makes of it, such as a key to look up. */
    private static final int VALUE_BYTES = 96;

    private static final int GROWING_LETTER_BYTES = 40;

    private JsonSize() {}

    /** What its text takes beyond that as the bounds of keys. {@code upper} makes some letters of two bytes three times as long. */
    static long asKeys(byte[] body) {
        long bytes = 2L * body.length;
        for (byte next : body) {
            bytes += (next & 0xE0) == 0xC0 ? GROWING_LETTER_BYTES : next < 0 ? 4 : 0;
        }
        return bytes;
    }

    /** Marks inside strings count too: an Iceberg client's plan token is JSON in a string, and is parsed in its turn. */
    static long inHeap(byte[] body) {
        long bytes = 2L * body.length;
        for (byte mark : body) {
            bytes += switch (mark) {
                case '{' -> OBJECT_BYTES;
                case '[' -> ARRAY_BYTES;
                case ':' -> FIELD_BYTES;
                case ',' -> VALUE_BYTES;
                default -> 0;
            };
        }
        return bytes;
    }
}
