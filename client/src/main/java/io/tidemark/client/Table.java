package io.tidemark.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Json;
import io.tidemark.client.http.RepeatFailedException;
import io.tidemark.client.http.Servers;
import io.tidemark.client.http.WritePath;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.part.TableSpec;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Types;
import io.tidemark.store.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A handle on a table, by name. */
public final class Table {
    /** With the other headers it must fit the 8 KiB that servers and proxies take. */
    private static final int LONGEST_QUERY = 7000;

    private static final Logger LOG = LoggerFactory.getLogger(Table.class);

    private final Servers servers;
    private final Scheduler scheduler;
    private final @Nullable ObjectStore store;
    private final String name;
    private final String path;
    private final WritePath writes;
    private final GivenInstants given;

    Table(
            Servers servers,
            Scheduler scheduler,
            @Nullable ObjectStore store,
            String name,
            Map<String, GivenInstants> given) {
        this.servers = servers;
        this.scheduler = scheduler;
        this.store = store;
        this.name = name;
        this.path = "/v1/tables/" + Call.escape(name);
        this.writes = servers.writePath(name);
        this.given = given.computeIfAbsent(name, unused -> new GivenInstants(() -> servers.json(Call.get(path))));
    }

    public String name() {
        return name;
    }

    public TableInfo info() {
        TableInfo info = Json.as(TableInfo.class, servers.json(Call.get(path)));
        given.identify(info.id(), info.instant());
        return info;
    }

    /** Confirms types that were taken from a file, so that 007 is 7 and a time with no zone is UTC. */
    public void declareColumns(List<String> columns) {
        changeInput(Json.object().putPOJO("declare", columns));
    }

    /** Names all the columns whose types were taken from a file, so that input which may not suit them is refused. */
    public void markGuessed(List<String> columns) {
        changeInput(Json.object().putPOJO("guessed", columns));
    }

    /** Whether a file may lack some of a keyed table's present columns, and so make them null in the rows that it replaces. */
    public void allowMissingColumns(boolean allowed) {
        changeInput(Json.object().put("missing_columns", allowed ? "null" : "refuse"));
    }

    /** Says that just these {@code name=value} folders hold no value of the rows, such as {@code run} in {@code run=7/}. */
    public void ignoreFolders(List<String> names) {
        changeInput(Json.object().putPOJO("ignored_folders", names));
    }

    private void changeInput(ObjectNode body) {
        servers.json(Call.post(path + "/input", body).seeing(new LastSeen(this, LastSeen.Subject.TABLE)));
    }

    /** A writer of rows with the table's present columns. Keep it for as long as the job runs. */
    public TableWriter writer() {
        if (store != null) {
            return writer(store);
        }
        TableSpec first = spec();
        return new TableWriter(this, first.schema(), new ServerUploader(servers, path, first), scheduler);
    }

    /** A writer that uploads straight to the cluster's store, whatever the client was built with. */
    public TableWriter writer(ObjectStore clusterStore) {
        TableSpec first = spec();
        return new TableWriter(
                this,
                first.schema(),
                new StoreUploader(clusterStore, scheduler, first, () -> specForWriter(first.id())),
                scheduler);
    }

    /**
     * Commits prepared parts, all or none; for one key the last part wins. An unknown outcome is repeated for as long as
     * the client's patience lasts. A repeat under the same request id gets the first instant and changes nothing, even
     * with other parts. A request that is itself wrong throws, and this attempt has then changed nothing.
     */
    public CommitOutcome commit(String requestId, List<String> parts) {
        Call commit = commitCall(requestId, Json.object().putPOJO("parts", parts));
        try {
            return outcome(requestId, commit);
        } catch (TidemarkException e) {
            // The header costs a read, which only parts that were rejected before need.
            if (faultsWhatWasSeen(e)) {
                return outcome(requestId, commit.seeing(new LastSeen(this, LastSeen.Subject.TABLE)));
            }
            throw e;
        }
    }

    /** Commits Parquet files in place, as {@link #commit} does parts. On a keyed table their rows upsert. */
    public CommitOutcome register(String requestId, List<String> fileUris) {
        return commitFiles(requestId, Json.object().putPOJO("files", fileUris).put("upsert", true));
    }

    /**
     * As {@link #register}, except that compaction leaves the files in place until it is asked, and that the first
     * import into a table supersedes nothing. A small one is refused if it has a key twice. A large one is not checked, which
     * {@link TableInfo#uncheckedKeys} shows.
     */
    public CommitOutcome importFiles(String requestId, List<String> fileUris) {
        return importFiles(requestId, fileUris, false);
    }

    /** With {@code upsert}, a first import resolves duplicate keys too. */
    public CommitOutcome importFiles(String requestId, List<String> fileUris, boolean upsert) {
        ObjectNode body =
                Json.object().putPOJO("files", fileUris).put("import", true).put("upsert", upsert);
        return commitFiles(requestId, body);
    }

    /**
     * Deletes the rows whose column matches when the deletion begins, all or none, and never one that is written later. The
     * column needs no index. A repeat under the same request id gets the first instant and changes nothing.
     */
    public CommitOutcome deleteWhere(String requestId, String column, Match match) {
        ObjectNode body = match.json().put("request_id", requestId).put("column", column);
        return outcome(
                requestId,
                Call.post(path + "/deletes", body).asLengthy().seeing(new LastSeen(this, LastSeen.Subject.TABLE)));
    }

    public Rows scan() {
        return scan(Read.latest());
    }

    /** Reads the table with no index. Throws {@code expired} for an instant past the retention. */
    public Rows scan(Read read) {
        return read(read, this::scanCall, Rows::new);
    }

    /** A scan as the bytes of a file. */
    public Download download(Read read, String mediaType) {
        return read(read, options -> scanCall(options).accepting(mediaType), Download::new);
    }

    public Rows query(Query query) {
        return query(query, Read.latest());
    }

    /** Throws {@code refused} if no ready index narrows it, unless it {@linkplain Query#allowingScan may scan}. */
    public Rows query(Query query, Read read) {
        return read(read, options -> queryCall(query.json(), options), Rows::new);
    }

    /** A query as the bytes of a file. */
    public Download download(Query query, Read read, String mediaType) {
        return read(read, options -> queryCall(query.json(), options).accepting(mediaType), Download::new);
    }

    public Count count(Query query, Read read) {
        return Json.as(Count.class, servers.json(queryCall(query.json().put("count", true), read)));
    }

    private Call queryCall(ObjectNode query, Read read) {
        return Call.post(path + "/query", query.setAll(read.json())).asLengthy();
    }

    /** Starts a build and returns at once. Throws {@code exists} if the name is in use. */
    public Index createIndex(IndexDefinition definition) {
        return create(List.of(definition), definition.json()).get(0);
    }

    /** Reads a sample of the table, and changes nothing. */
    public Estimate estimate(IndexDefinition definition) {
        return Json.as(
                Estimate.class,
                servers.json(Call.post(path + "/estimates", definition.json()).asLengthy()));
    }

    /** As {@link #createIndex}, for all or none. They have one plan, and share a pass over the table's files. */
    public List<Index> createIndexes(List<IndexDefinition> definitions) {
        return create(definitions, IndexDefinition.listIn(Json.object(), definitions));
    }

    private List<Index> create(List<IndexDefinition> definitions, ObjectNode body) {
        List<String> names = definitions.stream().map(IndexDefinition::name).toList();
        alter(Call.post(path + "/indexes", body).tagged(), new LastSeen(this, IndexSubjects.notDropped(this, names)));
        return names.stream().map(this::index).toList();
    }

    /** A handle; no request is made. */
    public Index index(String indexName) {
        return new Index(this, servers, scheduler, path + "/indexes/" + Call.escape(indexName));
    }

    public List<IndexStatus> indexes() {
        return Json.listOf(
                IndexStatus.class, servers.json(Call.get(path + "/indexes")).path("indexes"));
    }

    /** Older rows hold null in the new column. */
    public void addColumn(String column, String type) {
        try {
            alter(Call.post(path + "/columns", Json.object().put("name", column).put("type", type)));
        } catch (RepeatFailedException e) {
            if (!info().columns().contains(new ColumnDefinition(column, Types.name(Types.parse(type)), false))) {
                throw e;
            }
        }
    }

    /** The latest events, oldest first. */
    public List<TimelineEvent> timeline(int limit) {
        return Json.listOf(
                TimelineEvent.class,
                servers.json(Call.get(path + "/timeline?limit=" + limit)).path("events"));
    }

    /** Runs one full round of compaction, and returns the instant after it. */
    public long compact() {
        return compact(false);
    }

    /** With {@code purge}, the round rewrites every file that has a dead row. */
    public long compact(boolean purge) {
        return upkeep().compact(purge).instant();
    }

    /**
     * Runs one full round of cleanup, and returns the oldest instant that can still be read.
     *
     * @param retention for this round; null for the table's own
     */
    public long clean(@Nullable Duration retention) {
        return clean(retention, false);
    }

    /** With {@code purge}, the round rewrites every run that has an entry of an expired file. */
    public long clean(@Nullable Duration retention, boolean purge) {
        return upkeep().clean(retention, purge).oldestInstant();
    }

    /** Repair, and what a purge leaves. No request is made. */
    public Upkeep upkeep() {
        return new Upkeep(this, servers, path);
    }

    /** Sets how long older instants stay readable. None that has expired comes back. */
    public TableInfo setRetention(Duration retention) {
        return set(Json.object().put("retain_seconds", retention.toSeconds()));
    }

    /**
     * Points a followed table at its renamed source. Throws {@code refused} unless that has the same UUID.
     *
     * @param source {@code namespace.name}, in the same catalog
     */
    public TableInfo setSource(String source) {
        return set(Json.object().put("source", source));
    }

    private TableInfo set(JsonNode setting) {
        try {
            return Json.as(TableInfo.class, alter(Call.post(path + "/alter", setting)));
        } catch (RepeatFailedException e) {
            throw e.code() == ErrorCode.REFUSED ? unknownOutcome(e) : e;
        }
    }

    /** Removes the table and its own files. Imported files stay. */
    public void drop() {
        drop(path, LastSeen.Subject.TABLE);
    }

    /** Sends a call that changes the table other than by a commit. */
    JsonNode alter(Call call) {
        return alter(call, LastSeen.Subject.TABLE);
    }

    JsonNode alter(Call call, LastSeen.Subject subject) {
        return alter(call, new LastSeen(this, subject));
    }

    private JsonNode alter(Call call, LastSeen seen) {
        try {
            return servers.json(call.seeing(seen));
        } catch (LastSeen.Overtaken e) {
            throw unknownOutcome(e);
        }
    }

    static TidemarkException unknownOutcome(RuntimeException overtaken) {
        return ErrorCode.UNAVAILABLE.error(
                "Cannot tell whether the change was made: " + overtaken.getMessage()
                        + ". Look at the table before you repeat it.",
                overtaken);
    }

    /** Succeeds too if what it first saw is gone after an attempt with an unknown outcome. */
    void drop(String target, LastSeen.Subject subject) {
        LastSeen seen = new LastSeen(this, subject);
        try {
            servers.json(Call.delete(target).seeing(seen));
        } catch (LastSeen.Overtaken replaced) {
            // The one that has its name now is another's.
        } catch (RepeatFailedException e) {
            if (e.code() != ErrorCode.NOT_FOUND || !seen.attempted()) {
                throw e;
            }
        }
    }

    TableSpec spec() {
        TableSpec spec = Json.as(TableSpec.Published.class, servers.json(Call.get(path + "/spec")))
                .whole();
        given.identify(spec.id(), spec.instant());
        return spec;
    }

    <T> T read(Read read, Function<Read, Call> call, ResumingReply.Reader<T> reader) {
        GivenInstants.Request request = given.begin();
        return ResumingReply.open(servers, read, call, body -> {
            if (read.isFresh() && !request.accepts(body.instant())) {
                body.close();
                throw request.loss();
            }
            return reader.read(body);
        });
    }

    private TableSpec specForWriter(String knownId) {
        return Json.as(TableSpec.Published.class, writes.read(path + "/spec?known=" + Call.escape(knownId)))
                .whole();
    }

    private Call scanCall(Read read) {
        String query = read.query();
        return (query.length() > LONGEST_QUERY
                        ? Call.post(path + "/scan", read.json())
                        : Call.get(path + "/rows" + query))
                .asLengthy();
    }

    /** A part names its table, and a file does not. */
    private CommitOutcome commitFiles(String requestId, ObjectNode body) {
        Call commit = commitCall(requestId, body).asLengthy();
        LastSeen.Sight earlier = given.lastSight();
        if (earlier == null) {
            return outcome(requestId, commit, new LastSeen(this, LastSeen.Subject.TABLE));
        }
        try {
            return outcome(requestId, commit, new LastSeen(this, earlier));
        } catch (TidemarkException e) {
            // What it remembered may be of an earlier table of the name.
            if (e.code() != ErrorCode.NOT_FOUND && !faultsWhatWasSeen(e)) {
                throw e;
            }
            return outcome(requestId, commit, LastSeen.afterTrying(this, earlier));
        }
    }

    private static boolean faultsWhatWasSeen(TidemarkException e) {
        return e.code() == ErrorCode.INVALID && String.valueOf(e.getMessage()).contains(Call.SEEN);
    }

    private Call commitCall(String requestId, ObjectNode body) {
        return Call.post(path + "/commits", body.put("request_id", requestId));
    }

    private CommitOutcome outcome(String requestId, Call commit, LastSeen seen) {
        CommitOutcome outcome = outcome(requestId, commit.seeing(seen));
        if (outcome instanceof CommitOutcome.Done done) {
            given.sight(seen.tableId(), done.instant());
        }
        return outcome;
    }

    private CommitOutcome outcome(String requestId, Call commit) {
        try {
            GivenInstants.Request request = given.begin();
            JsonNode reply = writes.commit(commit);
            JsonNode instant = reply.path("instant");
            // This commit has happened all the same, so the next call is the first to fail.
            if (instant.isIntegralNumber()
                    && !reply.path("repeated").asBoolean()
                    && !request.accepts(instant.asLong())) {
                LOG.error("{}", request.loss().getMessage());
            }
            if (reply.path("unchecked_keys").asBoolean()) {
                LOG.warn(
                        "The first import into {} was too large to be checked for duplicate keys. A record-key index counts them.",
                        name);
            }
            return instant.isIntegralNumber()
                    ? new CommitOutcome.Done(
                            instant.asLong(), reply.path("repeated").asBoolean())
                    : new CommitOutcome.Unknown(requestId, "The reply has no instant.");
        } catch (TidemarkException e) {
            // A new try must have seen the record of this one's rejection.
            given.forgetSight();
            return switch (e.code()) {
                case REFUSED -> new CommitOutcome.Refused(e.getMessage());
                case EXPIRED -> new CommitOutcome.Expired(e.getMessage());
                case UNAVAILABLE, INTERNAL -> new CommitOutcome.Unknown(requestId, e.getMessage());
                default -> {
                    // Such an error speaks of this attempt alone, not of the lost one before it.
                    if (e instanceof RepeatFailedException) {
                        yield new CommitOutcome.Unknown(requestId, e.getMessage());
                    }
                    throw e;
                }
            };
        }
    }
}
