package io.tidemark.timeline.state;

import com.fasterxml.jackson.annotation.JsonInclude;

/**
 * What tells a source's entries of one file apart, and decides which delete files apply to which data files.
 *
 * @param sequence its place in the order of the source's writes
 * @param partition the same text for the same partition spec and values
 * @param spelling a hash of its path as the source wrote it, or 0 if that is its location
 */
public record Provenance(
        long sequence,
        String partition,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long spelling) {
    public Provenance(long sequence, String partition) {
        this(sequence, partition, 0);
    }

    public Provenance withSpelling(long other) {
        return new Provenance(sequence, partition, other);
    }

    /** What deletes call the file. One of {@code file:/x} does not apply to {@code file:///x}. */
    public String nameOf(String location) {
        return nameOf(location, spelling);
    }

    public static String nameOf(String location, long spelling) {
        return spelling == 0 ? location : location + '\0' + spelling;
    }

    public static String locationIn(String name) {
        int end = name.indexOf('\0');
        return end < 0 ? name : name.substring(0, end);
    }
}
