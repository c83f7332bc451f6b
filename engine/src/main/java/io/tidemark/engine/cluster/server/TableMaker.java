package io.tidemark.engine.cluster.server;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.cleanup.StagedTables;
import io.tidemark.engine.columns.InputProperties;
import io.tidemark.engine.command.Command;
import io.tidemark.format.schema.Schema;
import io.tidemark.timeline.catalog.NameChange;
import io.tidemark.timeline.catalog.NameState;
import io.tidemark.timeline.change.TableCreated;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.log.WakeSchedule;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.SnapshotIds;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Makes tables. One gets its name only after its first commands have run, so nobody sees it half made. */
record TableMaker(Host host, HostedTables tables) {
    FreeName vacancy(String name, Caller caller) {
        NameState state = freeState(name);
        caller.checkWaiting();
        Optional<String> ending = RepeatedCreations.idEnding(caller);
        if (ending.filter(state::hadIdEnding).isPresent()) {
            throw ErrorCode.EXISTS.error("This request has already made table '" + name + "'");
        }
        if (state.generation() > 0) {
            caller.confirmCreation(name, state.generation());
        }
        // A history that the store has lost may have had a table of this name too.
        return new FreeName(
                state.generation(), Math.max(state.nextInstant(), host.memory().firstInstant()), ending.orElse(""));
    }

    TableState create(FreeName vacancy, TableHeader header, List<Command> first) {
        String name = header.name();
        Scheduler scheduler = host.node().scheduler();
        StagedTables staged = new StagedTables(host.node().store(), scheduler);
        CompletableFuture<?> staging = scheduler.start(() -> {
            if (!first.isEmpty()) {
                staged.add(header.id(), name);
            }
        });
        // An Iceberg client brings the id that it was given, and may bring it twice.
        if (host.logOf(header.id()).started()) {
            throw ErrorCode.UNAVAILABLE.error("Cannot tell whether table '" + name + "' was created: its id is in use");
        }
        TableCreated creation = vacancy.creation(withFeatures(InputProperties.forNewTable(header)));
        // A table with nothing to do yet wakes at its home, unless this server is idle anyway.
        boolean here = host.candidacy().stands()
                && (!first.isEmpty()
                        || tables.all().stream()
                                .allMatch(
                                        other -> other.takeovers().leadership().isEmpty()));
        WakeSchedule.Entry visit = here ? beginHere(creation) : beginAsleep(creation);
        CompletableFuture<?> scheduling =
                scheduler.start(() -> host.wakeSchedule().add(visit));
        HostedTable table = tables.hosted(header.id());
        try {
            // Without that entry, nobody would erase what these commands record if this server died.
            scheduler.await(staging);
            first.forEach(command -> table.execute(command, table.known(), Caller.PRESENT));
            scheduler.await(scheduling);
        } catch (TidemarkException e) {
            // After an unknown outcome a second copy of the request may still name the table.
            if (e.code() != ErrorCode.UNAVAILABLE) {
                host.lifetime().attempt("Dropping the unnamed table " + header.id(), () -> table.drop(false));
            }
            throw e;
        }
        if (!claim(name, vacancy, header.id())) {
            table.drop(false);
            throw exists(name);
        }
        if (!first.isEmpty()) {
            host.lifetime().attempt("Unstaging table " + name, () -> staged.remove(header.id(), name));
        }
        return table.fresh();
    }

    private WakeSchedule.Entry beginHere(TableCreated creation) {
        // The threads of its jobs must outlive the request.
        host.node().scheduler().forAll(() -> tables.create(creation));
        return WakeSchedule.Entry.awake(0, creation.header().id());
    }

    private WakeSchedule.Entry beginAsleep(TableCreated creation) {
        String id = creation.header().id();
        long now = host.node().scheduler().nowMillis();
        TableState empty = host.logOf(id).create(creation, now).state();
        return new WakeSchedule.Entry(now + Hibernation.pauseFor(empty).toMillis(), 0, id);
    }

    private TableHeader withFeatures(TableHeader header) {
        return SnapshotIds.derivedFrom(
                0, header.atLevel(host.placement().membership().agreedLevel()));
    }

    /** A stalled server may still give the table its name, so the catalog decides between that and the drop. */
    void giveUp(TableState unnamed) {
        String name = unnamed.name();
        boolean shutOut;
        try {
            FreeName vacancy = vacancy(name, Caller.PRESENT);
            String id = host.node().scheduler().uniqueName();
            TableState stopgap = host.logOf(id)
                    .create(
                            vacancy.creation(new TableHeader(
                                    id, name, new Schema(List.of(), List.of()), Retention.DEFAULT, true)),
                            host.node().scheduler().nowMillis())
                    .state();
            shutOut = claim(name, vacancy, id);
            host.names().free(stopgap);
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.EXISTS) {
                throw e;
            }
            shutOut = !host.names().of(name).isOf(unnamed.id());
        }
        if (shutOut) {
            tables.hosted(unnamed.id()).drop(false);
        }
    }

    private boolean claim(String name, FreeName vacancy, String id) {
        return host.names()
                .catalog()
                .record(new NameChange.Claimed(name, vacancy.generation(), id))
                .isOf(id);
    }

    private NameState freeState(String name) {
        NameState state = host.names().of(name);
        if (state.status() == NameState.Status.FREE || state.tableId() == null) {
            return state;
        }
        Timeline timeline = tables.hosted(state.tableId()).timeline();
        TableState old = timeline.fresh().state();
        if (!old.header().dropped()) {
            throw exists(name);
        }
        host.names().free(old);
        DropsByName.deleteUnlessKept(host, timeline, () -> Duration.ZERO);
        return new NameChange.Freed(name, old.id(), old.instant()).apply(state);
    }

    private static TidemarkException exists(String name) {
        return ErrorCode.EXISTS.error("Table '" + name + "' already exists");
    }
}
