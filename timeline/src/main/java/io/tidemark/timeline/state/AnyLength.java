package io.tidemark.timeline.state;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.TSFBuilder;

/** Jackson writes anything, but guards its reading against hostile input. What a table has stored must always be read. */
public final class AnyLength {

    private AnyLength() {}

    public static <F extends JsonFactory, B extends TSFBuilder<F, B>> F of(TSFBuilder<F, B> factory) {
        return factory.disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
                .streamReadConstraints(StreamReadConstraints.builder()
                        .maxNameLength(Integer.MAX_VALUE)
                        .maxStringLength(Integer.MAX_VALUE)
                        .maxNumberLength(Integer.MAX_VALUE)
                        .build())
                .build();
    }
}
