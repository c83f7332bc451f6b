package io.tidemark.format.key;

/** A condition on the encoded key {@code bytes[start, end)}. */
public interface KeyFilter {
    KeyFilter ANY = (bytes, start, end) -> true;

    boolean passes(byte[] bytes, int start, int end);
}
