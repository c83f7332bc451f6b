package io.tidemark.node.access;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Locale;
import java.util.stream.Stream;

/** A line of the access file: {@code NAME read|write|admin TOKEN [PATTERNS]}, where the token may be given as {@code sha256:HEX}. */
record Grant(Principal principal, String digest) {
    private static final String HASHED = "sha256:";

    static Grant parse(String line) {
        String[] words = line.split("\\s+", 4);
        if (words.length < 3) {
            throw new IllegalArgumentException("write a name, then read, write or admin, and then the token");
        }
        if (!words[0].matches("[\\p{L}\\p{N}._@-]{1,64}") || words[0].equals(Principal.CLUSTER.name())) {
            throw new IllegalArgumentException("a name has up to 64 letters, digits and ._@-, and is not 'cluster'");
        }
        Access access = Stream.of(Access.READ, Access.WRITE, Access.ADMIN)
                .filter(level -> level.word().equalsIgnoreCase(words[1]))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("the second word must be read, write or admin"));
        return new Grant(
                new Principal(words[0], access, words.length == 3 ? TablePatterns.ALL : TablePatterns.parse(words[3])),
                digestIn(words[2]));
    }

    /** Digests are compared in place of tokens, so the time that a comparison takes tells nothing of a token. */
    static String digestOf(String token) {
        try {
            return HexFormat.of()
                    .formatHex(MessageDigest.getInstance("SHA-256").digest(token.getBytes(StandardCharsets.UTF_8)));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    static String checked(String token) {
        if (!token.matches("\\p{Graph}+")) {
            throw new IllegalArgumentException("a token must be one word of ASCII characters, and not empty");
        }
        return token;
    }

    private static String digestIn(String word) {
        if (!word.startsWith(HASHED)) {
            return digestOf(checked(word));
        }
        if (!word.matches(HASHED + "\\p{XDigit}{64}")) {
            throw new IllegalArgumentException("64 hex digits must follow " + HASHED);
        }
        return word.substring(HASHED.length()).toLowerCase(Locale.ROOT);
    }
}
