package io.tidemark.simulation.mutation;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Replaces one passage in the source of a class. White space is ignored, so reformatting doesn't break it. */
record Edit(String className, String passage, String replacement) {
    String applyTo(String source) {
        Pattern pattern = Pattern.compile(passage.replaceAll("\\s", "")
                .chars()
                .mapToObj(character -> Pattern.quote(Character.toString(character)))
                .collect(Collectors.joining("\\s*")));
        long found = pattern.matcher(source).results().count();
        if (found != 1) {
            throw new IllegalArgumentException("Cannot patch " + className + ": it has `" + passage + "` " + found
                    + " times. Bring Mutations.java up to date.");
        }
        return pattern.matcher(source).replaceFirst(Matcher.quoteReplacement(replacement));
    }
}
