package io.tidemark.cli.common;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Aligned columns for people. The first rows set the widths, so any number can follow in bounded memory. */
public final class TextTable {
    private static final int MEASURED_ROWS = 200;
    private static final int MAX_WIDTH = 60;

    private final Consumer<String> lines;
    private final int[] widths;
    private final List<List<String>> held = new ArrayList<>();
    private int rows;

    public TextTable(Consumer<String> lines, List<String> header) {
        this.lines = lines;
        this.widths = new int[header.size()];
        add(header);
    }

    public void add(List<String> cells) {
        List<String> shown = cells.stream().map(Words::printable).toList();
        held.add(shown);
        if (++rows > MEASURED_ROWS) {
            flush();
            return;
        }
        for (int i = 0; i < widths.length; i++) {
            widths[i] = Math.max(widths[i], Math.min(MAX_WIDTH, widthOf(shown.get(i))));
        }
    }

    public void flush() {
        for (List<String> cells : held) {
            StringBuilder line = new StringBuilder();
            for (int i = 0; i < widths.length; i++) {
                line.append(cells.get(i)).repeat(' ', Math.max(0, widths[i] - widthOf(cells.get(i))) + 2);
            }
            lines.accept(line.toString().stripTrailing());
        }
        held.clear();
    }

    private static int widthOf(String cell) {
        return cell.codePointCount(0, cell.length());
    }
}
