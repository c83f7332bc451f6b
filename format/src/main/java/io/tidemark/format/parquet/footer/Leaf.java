package io.tidemark.format.parquet.footer;

import io.tidemark.format.schema.Type;
import java.util.List;

/**
 * One stored column of a file.
 *
 * @param index its place in each row group
 * @param width the bytes of one decoded value, or 0 if each has its own length
 */
public record Leaf(
        int index,
        List<String> path,
        Physical physical,
        int width,
        Meaning meaning,
        int maxDefinition,
        int maxRepetition) {
    public Leaf withoutTimeUnit() {
        return new Leaf(index, path, physical, width, meaning.withoutTimeUnit(), maxDefinition, maxRepetition);
    }

    Leaf withoutType() {
        Meaning none = new Meaning(Meaning.Kind.ALWAYS_NULL, Type.Primitive.STRING);
        return new Leaf(index, path, physical, width, none, maxDefinition, maxRepetition);
    }

    public String name() {
        return String.join(".", path);
    }
}
