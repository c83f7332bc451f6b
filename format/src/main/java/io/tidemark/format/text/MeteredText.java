package io.tidemark.format.text;

import io.tidemark.core.Allowance;
import io.tidemark.core.HighWater;
import io.tidemark.core.Lookahead;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Iterator;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Charges an allowance for the longest row of a text file while it is being read, since a row may never end. */
public final class MeteredText extends FilterInputStream {
    /** A JSON list of small numbers comes close. */
    private static final int MEMORY_PER_BYTE = 12;

    private final HighWater memory;
    private long rowBytes;

    public MeteredText(InputStream text, Allowance allowance) {
        super(text);
        this.memory = new HighWater(allowance);
    }

    /** The rows that a parser finds in this text. */
    public Iterator<Object[]> rows(Function<InputStream, Iterator<Object[]>> parser) {
        Iterator<Object[]> parsed = parser.apply(this);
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
        rowBytes += Math.max(0, count);
        memory.reach(MEMORY_PER_BYTE * rowBytes);
        return count;
    }
}
