package io.tidemark.format.parquet.footer;

import io.tidemark.format.parquet.footer.FileField.Shape;
import io.tidemark.format.schema.Types;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/** Builds the tree of fields from a footer's flat list, by the specification's rules for older lists and maps. */
public final class FileSchema {
    private static final int MAX_DEPTH = 2 * Types.MAX_NESTING + 1;

    private record Node(SchemaElement element, List<Node> children, List<String> path) {
        boolean is(FieldRepetitionType repetition) {
            return element.getRepetition_type() == repetition;
        }
    }

    private final List<Leaf> leaves = new ArrayList<>();
    private final List<FileField> fields;

    /** Throws an unchecked exception if the elements make no sense. */
    public FileSchema(List<SchemaElement> elements) {
        Iterator<SchemaElement> remaining = elements.iterator();
        List<Node> top = children(remaining.next(), remaining, List.of());
        if (remaining.hasNext() || top.isEmpty()) {
            throw new IllegalArgumentException("its schema is not one tree");
        }
        this.fields = fields(top, 0, 0);
    }

    public List<FileField> fields() {
        return fields;
    }

    public List<Leaf> leaves() {
        return leaves;
    }

    private static List<Node> children(SchemaElement parent, Iterator<SchemaElement> remaining, List<String> path) {
        if (path.size() > MAX_DEPTH) {
            throw new IllegalArgumentException("its schema is nested too deeply");
        }
        List<Node> children = new ArrayList<>();
        for (int i = 0; i < parent.getNum_children(); i++) {
            SchemaElement element = remaining.next();
            List<String> childPath = new ArrayList<>(path);
            childPath.add(element.getName());
            children.add(new Node(element, children(element, remaining, childPath), List.copyOf(childPath)));
        }
        return children;
    }

    private List<FileField> fields(List<Node> nodes, int definition, int repetition) {
        List<FileField> siblings = new ArrayList<>();
        for (Node node : nodes) {
            siblings.add(field(node, definition, repetition));
        }
        return siblings;
    }

    private FileField field(Node node, int parentDefinition, int repetition) {
        if (node.is(FieldRepetitionType.REPEATED)) {
            FileField element = single(node, true, parentDefinition + 1, repetition + 1);
            return group(node, Shape.LIST, true, parentDefinition, repetition, List.of(element));
        }
        boolean required = !node.is(FieldRepetitionType.OPTIONAL);
        return single(node, required, required ? parentDefinition : parentDefinition + 1, repetition);
    }

    /** One occurrence of a node, whether or not it repeats. */
    private FileField single(Node node, boolean required, int definition, int repetition) {
        if (node.children().isEmpty()) {
            Leaf leaf = leaf(node, definition, repetition);
            return new FileField(
                    node.element().getName(), id(node), Shape.FLAT, required, definition, repetition, List.of(), leaf);
        }
        Node entry = node.children().get(0);
        boolean wrapsEntries = node.children().size() == 1 && entry.is(FieldRepetitionType.REPEATED);
        if (wrapsEntries && isMap(node.element()) && entry.children().size() == 2) {
            List<FileField> keyAndValue = fields(entry.children(), definition + 1, repetition + 1);
            return group(node, Shape.MAP, required, definition, repetition, keyAndValue);
        }
        if (wrapsEntries && (isList(node.element()) || isMap(node.element()))) {
            FileField element = isOwnElement(node, entry)
                    ? single(entry, true, definition + 1, repetition + 1)
                    : field(entry.children().get(0), definition + 1, repetition + 1);
            return group(node, Shape.LIST, required, definition, repetition, List.of(element));
        }
        return group(
                node, Shape.STRUCT, required, definition, repetition, fields(node.children(), definition, repetition));
    }

    private static boolean isOwnElement(Node list, Node entry) {
        String name = entry.element().getName();
        return entry.children().size() != 1
                || entry.children().get(0).is(FieldRepetitionType.REPEATED)
                || name.equals("array")
                || name.equals(list.element().getName() + "_tuple");
    }

    private static FileField group(
            Node node, Shape shape, boolean required, int definition, int repetition, List<FileField> children) {
        Leaf first = children.get(0).firstLeaf();
        return new FileField(
                node.element().getName(), id(node), shape, required, definition, repetition, children, first);
    }

    private Leaf leaf(Node node, int definition, int repetition) {
        SchemaElement element = node.element();
        if (!element.isSetType()) {
            throw new IllegalArgumentException("its field " + node.path() + " has no type");
        }
        Physical physical = Physical.valueOf(element.getType().name());
        int width = physical == Physical.FIXED_LEN_BYTE_ARRAY ? element.getType_length() : physical.width();
        if (width <= 0 && physical != Physical.BYTE_ARRAY) {
            throw new IllegalArgumentException("its field " + node.path() + " has no length");
        }
        Leaf leaf = new Leaf(
                leaves.size(), node.path(), physical, width, Meaning.of(element, physical), definition, repetition);
        leaves.add(leaf);
        return leaf;
    }

    private static @Nullable Integer id(Node node) {
        return node.element().isSetField_id() ? node.element().getField_id() : null;
    }

    private static boolean isList(SchemaElement element) {
        return element.getConverted_type() == ConvertedType.LIST
                || (element.isSetLogicalType() && element.getLogicalType().isSetLIST());
    }

    private static boolean isMap(SchemaElement element) {
        return element.getConverted_type() == ConvertedType.MAP
                || element.getConverted_type() == ConvertedType.MAP_KEY_VALUE
                || (element.isSetLogicalType() && element.getLogicalType().isSetMAP());
    }
}
