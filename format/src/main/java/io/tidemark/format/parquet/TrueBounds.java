package io.tidemark.format.parquet;

/** Marks the followed files whose footers have shown that their writer gives true bounds. */
public final class TrueBounds {
    /** The rules are those of {@link Binding#REVISION}, so earlier releases read such a file alike and keep its mark. */
    private static final int MARKED_REVISION = 2;

    private TrueBounds() {}

    /** False if only the file's footer can tell. The one writer that is known for false bounds writes no field ids. */
    public static boolean areKnown(Binding file) {
        return file.revision() >= MARKED_REVISION
                || (file.revision() == Binding.REVISION && file.byFieldId() && file.names() == null);
    }

    static Binding marked(Binding file) {
        return areKnown(file) ? file : atRevision(file, MARKED_REVISION);
    }

    public static Binding unmarked(Binding file) {
        return file.revision() == MARKED_REVISION ? atRevision(file, Binding.REVISION) : file;
    }

    private static Binding atRevision(Binding file, int revision) {
        return new Binding(
                file.byFieldId(),
                file.constants(),
                file.quirk(),
                file.displaced(),
                revision,
                file.names(),
                file.unchecked(),
                file.blank(),
                file.otherNumbers(),
                file.partition());
    }
}
