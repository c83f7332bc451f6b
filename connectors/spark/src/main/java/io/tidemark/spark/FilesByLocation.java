package io.tidemark.spark;

import io.tidemark.connector.Locations;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Finds a plan's files among a scan's. A file that is missed for its spelling would lose its rows, so any doubt means no index. */
final class FilesByLocation {
    private FilesByLocation() {}

    /** A location is left out if the source has pruned its file. */
    static <F> SortedMap<String, F> of(SourceScan<F> scan, Set<String> locations) {
        Map<String, String> wanted =
                locations.stream().collect(Collectors.toMap(Locations::canonical, location -> location));
        Set<String> names = locations.stream().map(FilesByLocation::name).collect(Collectors.toSet());
        Set<String> namesElsewhere = new HashSet<>();
        SortedMap<String, F> found = new TreeMap<>();
        for (F file : scan.files()) {
            String path = scan.location(file);
            if (Locations.isCopy(path)) {
                throw new NoIndex("Tidemark's catalog has already planned copies of the rows");
            }
            if (Locations.nameBehindLink(path).filter(names::contains).isPresent()) {
                throw new NoIndex("a file with matches may be one that Spark knows by a link");
            }
            if (!names.contains(name(path))) {
                continue;
            }
            String location = wanted.get(Locations.canonical(path));
            if (location == null) {
                namesElsewhere.add(name(path));
            } else if (found.put(location, file) != null) {
                throw new NoIndex("the snapshot lists a file twice");
            }
        }
        if (locations.stream()
                .anyMatch(location -> !found.containsKey(location) && namesElsewhere.contains(name(location)))) {
            throw new NoIndex("a file with matches may be one that Spark knows by another path");
        }
        return found;
    }

    static String name(String location) {
        return location.substring(location.lastIndexOf('/') + 1);
    }
}
