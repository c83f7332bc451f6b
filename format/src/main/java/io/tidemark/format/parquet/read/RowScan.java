package io.tidemark.format.parquet.read;

import io.tidemark.core.Allowance;
import java.util.Arrays;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** All the rows of a file, in order. It closes itself after the last row, and on a failure. */
public final class RowScan implements Iterator<Object[]>, AutoCloseable {
    private static final Object[] NO_VALUES = {};

    private final Projection projection;
    private final GroupScan groups;
    private final IntPredicate unwanted;
    private final Runnable release;
    private int position;
    private Cursor[] cursors = {};
    private Cursor[] ofLists = {};
    private int rowsLeftInGroup;
    private int rowsToPassOver;

    /** @param release gives its memory back */
    public RowScan(OpenFile file, Projection projection, Allowance memory, Runnable release, IntPredicate unwanted) {
        this.release = release;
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
        boolean goesOn = false;
        try {
            Object[] row = read();
            goesOn = hasNext();
            return row;
        } finally {
            if (!goesOn) {
                close();
            }
        }
    }

    @Override
    public void forEachRemaining(Consumer<? super Object[]> taker) {
        try {
            Iterator.super.forEachRemaining(taker);
        } finally {
            close();
        }
    }

    @Override
    public void close() {
        release.run();
    }

    private Object[] read() {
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
