package io.tidemark.format.run;

/** Finds the file of an ordinal. A search of all files would miss the cache a dozen times for each entry of a large run. */
public final class FileStarts {
    private final long[] starts;
    private final int shift;
    /** The file of the first ordinal of each stretch of 2^shift, which is no longer than the mean file. */
    private final int[] firstFiles;

    public FileStarts(int[] fileRows) {
        starts = new long[fileRows.length + 1];
        for (int file = 0; file < fileRows.length; file++) {
            starts[file + 1] = starts[file] + fileRows[file];
        }
        shift = Long.SIZE - 1 - Long.numberOfLeadingZeros(Math.max(1, rows() / Math.max(1, fileRows.length)));
        firstFiles = new int[(int) (rows() >> shift) + 2];
        for (int stretch = 0, file = 0; stretch < firstFiles.length; stretch++) {
            while (file + 1 < fileRows.length && starts[file + 1] <= (long) stretch << shift) {
                file++;
            }
            firstFiles[stretch] = file;
        }
    }

    int files() {
        return starts.length - 1;
    }

    long rows() {
        return starts[files()];
    }

    public long start(int file) {
        return starts[file];
    }

    /** The ordinal must be from 0 to the run's rows. */
    public int fileOf(long ordinal) {
        int stretch = (int) (ordinal >> shift);
        return Search.lastAtMost(starts, firstFiles[stretch], firstFiles[stretch + 1] + 1, ordinal);
    }

    long memoryBytes() {
        return (long) Long.BYTES * starts.length + (long) Integer.BYTES * firstFiles.length;
    }
}
