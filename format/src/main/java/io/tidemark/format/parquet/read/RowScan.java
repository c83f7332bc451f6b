package io.tidemark.format.parquet.read;

import io.tidemark.core.Allowance;
import java.util.Arrays;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.function.IntPredicate;

/** All the rows of a file, in order. */
public final class RowScan implements Iterator<Object[]> {
    private static final Object[] NO_VALUES = {};

    private final Projection projection;
    private final GroupScan groups;
    private final IntPredicate unwanted;
    private int position;
    private Cursor[] cursors = {};
    private Cursor[] ofLists = {};
    private int rowsLeftInGroup;
    private int rowsToPassOver;

    public RowScan(OpenFile file, Projection projection, Allowance memory, IntPredicate unwanted) {
        this.unwanted = unwanted;
        this.projection = projection;
        this.groups = new GroupScan(file, projection, memory);
    }

    @Override
    public boolean hasNext() {
        return rowsLeftInGroup > 0 || groups.hasNext();
    }

    @Override
    public Object[] next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        if (rowsLeftInGroup == 0) {
            cursors = new Cursor[0];
            ofLists = cursors;
            GroupScan.OpenGroup group = groups.next();
            groups.checkRowsOfPages(group);
            cursors = group.columns().stream().map(Cursor::new).toArray(Cursor[]::new);
            ofLists = Arrays.stream(cursors).filter(Cursor::repeats).toArray(Cursor[]::new);
            rowsLeftInGroup = group.rows();
        }
        Object[] row = NO_VALUES;
        if (unwanted.test(position++)) {
            rowsToPassOver++;
        } else {
            passOverUnwanted();
            for (Cursor cursor : ofLists) {
                cursor.requireRowStart();
            }
            row = projection.readRow(cursors);
        }
        if (--rowsLeftInGroup == 0) {
            passOverUnwanted();
            for (Cursor cursor : cursors) {
                cursor.requireEnd();
            }
        }
        return row;
    }

    private void passOverUnwanted() {
        if (rowsToPassOver > 0) {
            for (Cursor cursor : cursors) {
                cursor.passOverRows(rowsToPassOver);
            }
            rowsToPassOver = 0;
        }
    }
}
