package io.tidemark.timeline.log.terms;

import java.util.List;

/** The two names of an object of the log, which has the same bytes under both, so that either may be lost. */
record Pair(String stem) {
    static final Pair ORIGIN = new Pair("0-origin");

    String first() {
        return stem + ".a";
    }

    String second() {
        return stem + ".b";
    }

    List<String> both() {
        return List.of(first(), second());
    }
}
