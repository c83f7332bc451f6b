package io.tidemark.format.text;

import io.tidemark.core.Allowance;
import io.tidemark.core.HighWater;
import io.tidemark.core.Lookahead;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Charges an allowance for the longest row of a text file while it is being read, since a row may never end. */
final class MeteredText extends FilterInputStream {
    /** A JSON list of small numbers comes close. */
    private static final int MEMORY_PER_BYTE = 12;

    private final HighWater memory;
    private long rowBytes;

    MeteredText(InputStream text, Allowance allowance) {
        super(text);
        this.memory = new HighWater(allowance);
    }

    /** The rows that a parser finds in this text. */
    Iterator<Object[]> rows(Iterator<Object[]> parsed) {
        return new Lookahead<>() {
            @Override
            protected Object @Nullable [] read() {
                rowBytes = 0;
                return parsed.hasNext() ? parsed.next() : null;
            }
        };
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        int count = super.read(target, offset, length);
        charge((long) MEMORY_PER_BYTE * Math.max(0, count));
        return count;
    }

    /** Adds to the row that is being read. */
    void charge(long bytes) {
        rowBytes += bytes;
        memory.reach(rowBytes);
    }
}
