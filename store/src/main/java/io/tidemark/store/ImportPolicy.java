package io.tidemark.store;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.s3.S3Address;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides which files may be taken in place, and gives each of them one spelling. */
public final class ImportPolicy {
    /** Lies among an export's data files until they are all there. It is no Parquet, so that any reader of the folder fails. */
    public static final String UNFINISHED_EXPORT = "unfinished-export.parquet";

    /** @param outermost those that lie in no other, so that only the last one before a location can hold it */
    private record Places(List<String> folders, NavigableSet<String> outermost) {
        static Places of(List<URI> addresses) {
            List<String> folders = addresses.stream().map(ImportPolicy::place).toList();
            Places places = new Places(folders, new TreeSet<>());
            folders.stream().sorted().forEachOrdered(folder -> {
                if (!places.hold(folder)) {
                    places.outermost.add(folder);
                }
            });
            return places;
        }

        boolean hold(String location) {
            String asFolder = Locations.asFolder(location);
            String before = outermost.floor(asFolder);
            return before != null && asFolder.startsWith(before);
        }
    }

    private final Places allowed;
    private final Places own;
    private final @Nullable Predicate<String> namedByCatalogs;
    private final Consumer<String> veto;

    /** Links in these places are resolved once, here. {@code own} wins over {@code allowed}. */
    public ImportPolicy(List<URI> allowed, List<URI> own) {
        this.allowed = Places.of(allowed);
        this.own = Places.of(own);
        this.namedByCatalogs = null;
        this.veto = location -> {};
    }

    private ImportPolicy(ImportPolicy forImports, @Nullable Predicate<String> namedByCatalogs, Consumer<String> veto) {
        this.allowed = forImports.allowed;
        this.own = forImports.own;
        this.namedByCatalogs = namedByCatalogs;
        this.veto = veto;
    }

    /** For the files of followed tables, whose keys may have doubled slashes, and which may lie in further places. */
    public ImportPolicy forSources(Predicate<String> alsoAllowed) {
        return new ImportPolicy(this, alsoAllowed, veto);
    }

    /** The folders that files may be taken from. */
    public List<String> places() {
        return allowed.folders;
    }

    /** For one caller. The veto is given each location that {@link #check} would return, and may throw. */
    public ImportPolicy withVeto(Consumer<String> ofCaller) {
        return new ImportPolicy(this, namedByCatalogs, ofCaller);
    }

    /**
     * Takes a {@code file:} or {@code s3:} URI or an absolute path, which need not exist. Returns its canonical URI,
     * which ends in a slash for a folder, or throws {@code invalid}.
     */
    public String check(String uri) {
        String location = spelling(Locations.withPlainScheme(uri))
                .filter(this::isAllowed)
                .orElseThrow(() -> outside("import", uri));
        if (isOwn(location)) {
            throw ErrorCode.INVALID.error(
                    "Cannot import " + uri + ": it is in a folder that Tidemark writes and cleans");
        }
        veto.accept(location);
        return location;
    }

    /** For a location that a listing gave, before any message names it. */
    void checkVisible(String location) {
        veto.accept(location);
    }

    /** As {@link #check}, for the folder that a backup is to be written into. */
    public String checkForBackup(String uri) {
        String location = canonical(Locations.withPlainScheme(uri))
                .filter(this::isAllowed)
                .orElseThrow(() -> outside("back up into", uri));
        if (isOwn(location)) {
            throw ErrorCode.INVALID.error(
                    "Cannot back up into " + uri + ": it is in a folder that Tidemark writes and cleans");
        }
        if (Locations.isFileUri(location)
                && Stream.iterate(Locations.pathOf(location), Objects::nonNull, Path::getParent)
                        .anyMatch(path -> Files.exists(path) && !Files.isDirectory(path))) {
            throw ErrorCode.INVALID.error(
                    "Cannot back up into " + uri + ": it is a file, or lies below one. Give an empty folder.");
        }
        return Locations.asFolder(location);
    }

    /** Whether this is what {@link #check} returns for some file. */
    public boolean allows(String location) {
        return isAllowed(location) && !isOwn(location) && spelling(location).equals(Optional.of(location));
    }

    private Optional<String> spelling(String uri) {
        return namedByCatalogs != null && Locations.isS3Uri(uri)
                ? canonical(S3Address.withSingleSlashes(uri))
                        .map(checked -> S3Address.ofFile(uri).location())
                : canonical(uri);
    }

    private boolean isAllowed(String location) {
        return (allowed.hold(location) && allowed.hold(asAProxyMaySee(location)))
                || (namedByCatalogs != null && namedByCatalogs.test(location));
    }

    private boolean isOwn(String location) {
        return own.hold(asAProxyMaySee(location));
    }

    private static String asAProxyMaySee(String location) {
        return Locations.isS3Uri(location) ? S3Address.withSingleSlashes(location.replace('\\', '/')) : location;
    }

    /** The spelling of a location that passed {@link #check}, but with its links left as they are. */
    public String asNamed(String uri) {
        String plain = Locations.withPlainScheme(uri);
        return Locations.isS3Uri(plain)
                ? S3Address.ofForeign(plain).location()
                : Locations.pathOf(plain).normalize().toUri().toString();
    }

    /**
     * The checked location of a file, or those of the data files below a folder. One that is named through a link stays
     * so if it would lose a {@code name=value} folder, since only its table can tell whether that matters.
     */
    public List<String> expand(ObjectStore store, String uri) {
        String location = check(uri);
        if (!location.endsWith("/")
                && (Locations.isFileUri(location) || store.stat(location).isPresent())) {
            return List.of(FolderContents.keepingPartitions(asNamed(uri), location));
        }
        return new FolderContents(store, this, Locations.asFolder(location)).files(Locations.asFolder(asNamed(uri)));
    }

    /** One message for all that is not allowed, so that it tells nothing about what exists elsewhere. */
    private TidemarkException outside(String action, String uri) {
        return ErrorCode.INVALID.error("Cannot " + action + " " + uri + ": it is not inside an allowed place "
                + allowed.folders + ". Start the cluster with --allow to add one.");
    }

    private static String place(URI address) {
        return Locations.asFolder(canonical(StoreConfig.address(address).toString())
                .orElseThrow(
                        () -> ErrorCode.INVALID.error("Invalid place " + address + ": its path cannot be followed")));
    }

    private static Optional<String> canonical(String uri) {
        Locations.checkLength(uri);
        if (Locations.isS3Uri(uri)) {
            S3Address address = S3Address.ofForeign(uri);
            if (address.endpoint() != null) {
                throw ErrorCode.INVALID.error("Invalid location '" + uri + "': leave out the endpoint");
            }
            if (address.encryption() != null) {
                throw ErrorCode.INVALID.error("Invalid location '" + uri + "': leave out sse and kms-key, which only a"
                        + " store's address takes. A backup is encrypted as the cluster's bucket is, or else by its own"
                        + " bucket's default.");
            }
            return Optional.of(address.location());
        }
        Path path = Locations.pathOf(uri);
        for (Path name : path) {
            if (name.toString().equals("..")) {
                throw ErrorCode.INVALID.error("Invalid location '" + uri + "': write it without '..'");
            }
        }
        try {
            return Optional.of(withoutLinks(path.normalize()).toUri().toString());
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    private static Path withoutLinks(Path path) throws IOException {
        Path existing = path;
        if (!Files.exists(path, LinkOption.NOFOLLOW_LINKS)) {
            // From the root, since a path may have thousands of names that are not there.
            existing = Objects.requireNonNull(path.getRoot());
            for (Path name : path) {
                if (!Files.exists(existing.resolve(name), LinkOption.NOFOLLOW_LINKS)) {
                    break;
                }
                existing = existing.resolve(name);
            }
        }
        return existing.toRealPath().resolve(existing.relativize(path));
    }
}
