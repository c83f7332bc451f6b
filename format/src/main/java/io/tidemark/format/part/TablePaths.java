package io.tidemark.format.part;

import io.tidemark.core.Origin;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Where a table keeps its objects, other than its log. */
public record TablePaths(String tableId) implements Origin {
    public static final String ALL = "tables/";

    public String root() {
        return ALL + tableId + "/";
    }

    public String uploads() {
        return root() + "uploads/";
    }

    public String upload(UploadName name, String extension) {
        return HashPrefix.tagged(uploads() + name + "." + extension);
    }

    public String work() {
        return root() + "work/";
    }

    /** Iceberg metadata and delete files, in a folder for each hour. They can all be made again. */
    public String iceberg() {
        return root() + "iceberg/";
    }

    /** The folder for the snapshots of that hour. Folders sort by time. */
    public String iceberg(long snapshotMillis) {
        return iceberg() + String.format(Locale.ROOT, "%08d/", TimeUnit.MILLISECONDS.toHours(snapshotMillis));
    }

    /** Copies of rows and statistics of files, for query plans. */
    public String plans() {
        return root() + "plans/";
    }

    /** Maps of the pages of other writers' files. They can all be made again. */
    public String maps() {
        return root() + "maps/";
    }

    /** Where Iceberg clients write. It is outside {@link #root} because they need one folder in one bucket. */
    public String incoming() {
        return "incoming/" + tableId + "/";
    }

    /**
     * The location that Iceberg clients are told. Some delete whatever lies there and is in no manifest, so the committed copies
     * stay outside it.
     */
    public String ofClients() {
        return incoming() + "client/";
    }

    /** Lists of the files outside the store that the table no longer needs. */
    public String released() {
        return root() + "released/";
    }

    /** Notes of how old the table's instants are. */
    public String ages() {
        return root() + "ages/";
    }

    /** For a followed table: which of its source's snapshots each instant was given to. */
    public String names() {
        return root() + "names/";
    }

    /** These sort by instant. */
    public String claimOf(long name) {
        return names() + String.format(Locale.ROOT, "%019d", name);
    }

    public OptionalLong nameClaimedBy(String location) {
        String name = location.startsWith(names()) ? location.substring(names().length()) : "";
        return name.matches("[0-8][0-9]{18}") ? OptionalLong.of(Long.parseLong(name)) : OptionalLong.empty();
    }

    /** The start of every name that is written under one pin, before it gets its {@link HashPrefix} tag. */
    public String workPrefix(long pin) {
        return work() + pin + "-";
    }

    public Optional<UploadName> uploadOf(String location) {
        int dot = location.indexOf('.', uploads().length());
        return location.startsWith(uploads()) && dot > uploads().length()
                ? UploadName.parse(
                        HashPrefix.untagged(location.substring(uploads().length(), dot)))
                : Optional.empty();
    }

    public OptionalLong pinOf(String location) {
        Matcher name = Pattern.compile("([0-9]{1,18})-.*")
                .matcher(location.startsWith(work()) ? HashPrefix.untagged(location.substring(work().length())) : "");
        return name.matches() ? OptionalLong.of(Long.parseLong(name.group(1))) : OptionalLong.empty();
    }

    /** The instant on which an object's writer began, or 0 if its name does not tell. No earlier state names it. */
    public long basisOf(String location) {
        return pinOf(location)
                .orElseGet(() -> uploadOf(location).map(UploadName::basis).orElse(0L));
    }
}
