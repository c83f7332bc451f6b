package io.tidemark.store;

import io.tidemark.core.ErrorCode;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One walk, in name order, over the files below a folder. */
final class FolderListing {
    /** @param known whether its location ends in a slash if it is a folder. Finding that out takes a call. */
    private record Entry(Path path, String location, boolean known) {
        boolean folder() {
            return location.endsWith("/");
        }
    }

    /** @param cutAfter the last name that was kept, if the folder has later ones */
    private record Entries(Queue<Entry> inOrder, @Nullable String cutAfter) {
        boolean mayLackTheNext() {
            Entry next = inOrder.peek();
            return cutAfter != null && (next == null || next.location().compareTo(cutAfter) > 0);
        }
    }

    private static final Comparator<Entry> BY_NAME = Comparator.comparing(Entry::location);
    private static final int LEAST_ROOM = 1024;

    private final DurableFolders folders;
    private final String top;
    private final String after;
    private final int limit;
    private final Set<String> seen;
    private final List<ObjectInfo> found = new ArrayList<>();

    /** How many of a folder's first entries are kept. A long folder would fill the heap for a listing of a few. */
    private final long room;

    private boolean missedOne;
    private boolean lackedRoom;

    private FolderListing(DurableFolders folders, String top, String after, int limit, Set<String> seen, long room) {
        this.room = room;
        this.top = top;
        this.after = after;
        this.folders = folders;
        this.limit = limit;
        this.seen = seen;
    }

    /** With too little room it begins again, since two reads of a folder could miss both an object and its successor. */
    static List<ObjectInfo> of(DurableFolders folders, Path folder, String location, String after, int limit)
            throws IOException {
        for (long room = Math.max(LEAST_ROOM, 2L * limit); ; room *= 8) {
            List<ObjectInfo> listed = within(room, folders, folder, location, after, limit);
            if (listed != null) {
                return listed;
            }
        }
    }

    /** An object that goes during a walk may have a successor that came too late for it, so another looks for new names. */
    private static @Nullable List<ObjectInfo> within(
            long room, DurableFolders folders, Path folder, String location, String after, int limit)
            throws IOException {
        Set<String> seen = new HashSet<>();
        List<ObjectInfo> all = new ArrayList<>();
        FolderListing listing;
        do {
            listing = new FolderListing(folders, location, after, limit, seen, room);
            all.addAll(listing.walk(folder, location));
            if (listing.lackedRoom) {
                return null;
            }
        } while (listing.missedOne);
        return all.stream()
                .sorted(Comparator.comparing(ObjectInfo::location))
                .limit(limit)
                .toList();
    }

    private List<ObjectInfo> walk(Path folder, String location) throws IOException {
        boolean own = !Locations.isUri(location);
        boolean durable = true;
        Entries first = entries(folder, location, own);
        Queue<Entry> entries = first.inOrder();
        while (found.size() < limit) {
            lackedRoom |= first.mayLackTheNext();
            if (lackedRoom || entries.isEmpty()) {
                break;
            }
            Entry entry = entries.remove();
            if (!entry.known() && Files.isDirectory(entry.path())) {
                // The slash can only move it back in the order.
                entries.add(new Entry(entry.path(), entry.location() + "/", true));
                continue;
            }
            if (!entry.folder() && (entry.location().compareTo(after) <= 0 || (own && !seen.add(entry.location())))) {
                continue;
            }
            if (!entry.folder()) {
                Optional<FileStatus> status = FileStatus.of(entry.path()).filter(FileStatus::regular);
                if (status.isPresent()) {
                    found.add(status.get().info(entry.location()));
                    durable &= status.get().links() == 1;
                } else if (own) {
                    missedOne = true;
                } else if (isBrokenLink(entry.path())) {
                    throw ErrorCode.INVALID.error("Cannot list " + location + ": "
                            + entry.path().getFileName() + " is a link to nothing. Restore its file, or remove it.");
                }
            } else if (own || !Files.isSymbolicLink(entry.path())) {
                walk(entry.path(), entry.location());
            } else {
                // Following it could leave the allowed places, and skipping it would lose rows without a word.
                throw ErrorCode.INVALID.error("Cannot list " + location + ": "
                        + entry.path().getFileName() + " is a link to a folder. Name the real folders instead.");
            }
        }
        if (own && !durable) {
            folders.syncUnlessGone(folder);
        }
        return found;
    }

    /** Editors lock a file with a link to nothing, under a name that starts with a dot. */
    private static boolean isBrokenLink(Path path) {
        return Files.isSymbolicLink(path) && !path.getFileName().toString().startsWith(".");
    }

    private Entries entries(Path folder, String location, boolean own) throws IOException {
        List<Entry> entries = new ArrayList<>();
        String cutAfter = null;
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(folder)) {
            for (Path path : paths) {
                String name = path.getFileName().toString();
                if (!own) {
                    String uri = path.toUri().toString();
                    entries.add(new Entry(path, uri, true));
                } else if (Locations.isHidden(location + name)) {
                    PendingFile.removeIfAbandoned(folders, path);
                } else if (mayFollow(location + name + "/")) {
                    entries.add(new Entry(path, location + name, false));
                }
                if (entries.size() == 2 * room) {
                    entries.sort(BY_NAME);
                    entries.subList((int) room, entries.size()).clear();
                    cutAfter = entries.get(entries.size() - 1).location();
                }
            }
        } catch (NoSuchFileException | NotDirectoryException e) {
            // Unless it is the top, it was there a moment ago.
            missedOne |= own && !location.equals(top) && seen.add(location);
            entries.clear();
            cutAfter = null;
        } catch (DirectoryIteratorException e) {
            throw new IOException(e);
        }
        Queue<Entry> inOrder = new PriorityQueue<>(Math.max(1, entries.size()), BY_NAME);
        inOrder.addAll(entries);
        return new Entries(inOrder, cutAfter);
    }

    /** False if neither a file nor a folder of that name can have anything for this listing. */
    private boolean mayFollow(String asFolder) {
        return asFolder.compareTo(after) > 0 || after.startsWith(asFolder);
    }
}
