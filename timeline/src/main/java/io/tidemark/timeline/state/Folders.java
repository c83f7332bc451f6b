package io.tidemark.timeline.state;

import java.util.Arrays;
import java.util.Collection;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Some folders, each with its closing slash. */
public final class Folders {
    private final NavigableSet<String> names;
    private final boolean withSubfolders;

    private Folders(NavigableSet<String> names, boolean withSubfolders) {
        this.names = names;
        this.withSubfolders = withSubfolders;
    }

    public static Folders withAllBelow(String folder) {
        return new Folders(new TreeSet<>(Set.of(folder)), true);
    }

    /** Just those that hold these files, of which there is at least one. */
    public static Folders holding(Collection<String> files) {
        return new Folders(files.stream().map(Folders::of).collect(Collectors.toCollection(TreeSet::new)), false);
    }

    public static String of(String file) {
        return file.substring(0, file.lastIndexOf('/') + 1);
    }

    public boolean has(String folder) {
        return names.contains(folder) || (withSubfolders && folder.startsWith(names.first()));
    }

    /** All of them are in this one. */
    public String common() {
        String first = names.first();
        int length = Arrays.mismatch(first.toCharArray(), names.last().toCharArray());
        return length < 0 ? first : of(first.substring(0, length));
    }
}
