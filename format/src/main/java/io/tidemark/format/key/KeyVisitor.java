package io.tidemark.format.key;

/** Takes a row's encoded key, which is {@code bytes[start, end)} until it returns. */
public interface KeyVisitor {
    void visit(int position, byte[] bytes, int start, int end);
}
