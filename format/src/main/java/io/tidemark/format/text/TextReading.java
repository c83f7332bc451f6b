package io.tidemark.format.text;

import io.tidemark.format.part.Omissions;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Types;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** Holds the values of one text file to its {@link InputRules} at every depth, and counts their memory. */
final class TextReading {
    private final InputRules rules;
    private final LongConsumer built;
    private final boolean ofReply;
    private final BitSet named = new BitSet();
    private final BitSet leftOut = new BitSet();
    private final BitSet namedInRow = new BitSet();
    private final BitSet leftOutInRow = new BitSet();
    private String column = "";

    /** @param built is told the bytes of each list, map and struct */
    TextReading(InputRules rules, LongConsumer built) {
        this(rules, built, false);
    }

    private TextReading(InputRules rules, LongConsumer built, boolean ofReply) {
        this.rules = rules;
        this.built = built;
        this.ofReply = ofReply;
    }

    static TextReading ofReply() {
        return new TextReading(InputRules.NONE, JsonValues.UNMETERED, true);
    }

    boolean isOfReply() {
        return ofReply;
    }

    void charge(long bytes) {
        built.accept(bytes);
    }

    /** The values that follow lie in this column of the table. */
    void enter(Column next) {
        column = next.name();
    }

    void checkSpelling(Column field, String text) {
        rules.checkSpelling(column, field, text);
    }

    /** @param given the positions of the fields that an object has named */
    void endObject(List<Column> fields, BitSet given) {
        for (int i = 0; i < fields.size(); i++) {
            (given.get(i) ? namedInRow : leftOutInRow).set(fields.get(i).id());
        }
    }

    /** A row has left out a field in a list or map if any of its elements has. */
    void endRow() {
        Omissions omissions = rules.omissions();
        if (omissions != null) {
            omissions.addRow(leftOutInRow);
        }
        named.or(namedInRow);
        leftOut.or(leftOutInRow);
        namedInRow.clear();
        leftOutInRow.clear();
    }

    boolean wasNamed(Column field) {
        return named.get(field.id());
    }

    void endFile(List<Column> columns) {
        rules.requireFields(columns, this::neverNamedInside);
    }

    private Stream<Column> neverNamedInside(Column parent) {
        return Types.children(parent.type()).stream()
                .flatMap(field ->
                        leftOut.get(field.id()) && !wasNamed(field) ? Stream.of(field) : neverNamedInside(field));
    }
}
