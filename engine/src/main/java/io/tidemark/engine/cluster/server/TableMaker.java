package io.tidemark.engine.cluster.server;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.FeatureLevel;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.cleanup.StagedTables;
import io.tidemark.engine.columns.InputProperties;
import io.tidemark.engine.command.Command;
import io.tidemark.format.schema.Schema;
import io.tidemark.timeline.change.TableCreated;
import io.tidemark.timeline.log.Catalog;
import io.tidemark.timeline.log.WakeSchedule;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.SnapshotIds;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** Makes tables. One gets its name only after its first commands have run, so nobody sees it half made. */
record TableMaker(Host host, HostedTables tables) {
    FreeName vacancy(String name, Caller caller) {
        Scheduler scheduler = host.node().scheduler();
        CompletableFuture<OptionalLong> ifUnlisted =
                scheduler.fork(() -> tables.lostEntries().lists(name)
                        ? OptionalLong.empty()
                        : OptionalLong.of(host.liveNames().instantAfterDrops(name)));
        Optional<Catalog.Entry> previous = host.liveNames().catalog().latest(name);
        RepeatedCreations creations = new RepeatedCreations(host, tables);
        // Only after that entry, or another copy could make and lose a table between the two.
        CompletableFuture<Boolean> madeBefore = scheduler.fork(
                () -> previous.isPresent() && creations.madeBy(name, caller).isPresent());
        TableState forerunner = previous.map(this::droppedTable).orElse(null);
        long afterPrevious = forerunner == null ? 0 : forerunner.instant() + 1;
        // The catalog may have lost the entry of a table, or of a dropped one.
        long afterDrops = scheduler.await(ifUnlisted).orElseGet(() -> {
            tables.lostEntries().requireNoneNamed(name);
            return host.liveNames().instantAfterDrops(name);
        });
        caller.checkWaiting();
        if (scheduler.await(madeBefore)) {
            throw ErrorCode.EXISTS.error("This request has already made table '" + name + "'");
        }
        int generation = previous.map(entry -> entry.generation() + 1).orElse(0);
        if (generation > 0) {
            caller.confirmCreation(name, generation);
        }
        return new FreeName(
                generation,
                // A history that the store has lost may have had a table of this name too.
                Math.max(Math.max(afterPrevious, afterDrops), host.memory().firstInstant()),
                creations.newId(caller),
                forerunner);
    }

    TableState create(FreeName vacancy, TableHeader header, List<Command> first) {
        tables.room().requireSome();
        String name = header.name();
        Scheduler scheduler = host.node().scheduler();
        StagedTables staged = new StagedTables(host.node().store(), scheduler);
        CompletableFuture<?> notes = scheduler.start(() -> {
            if (!first.isEmpty()) {
                staged.add(header.id(), name);
            }
            if (vacancy.forerunner() instanceof TableState old) {
                new ForerunnerRequests(host.node()).save(old);
            }
        });
        // An Iceberg client brings the id that it was given, and may bring it twice.
        if (!header.id().equals(vacancy.newId()) && host.logOf(header.id()).started()) {
            throw ErrorCode.UNAVAILABLE.error("Cannot tell whether table '" + name + "' was created: its id is in use");
        }
        TableCreated creation = vacancy.creation(withFeatures(InputProperties.forNewTable(header)));
        FeatureLevel.checkAllows(creation.header().level(), header.schema());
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
            // A table that is not staged would never be erased if this server died, and it reads its forerunner's
            // requests once.
            scheduler.await(notes);
            first.forEach(command -> table.execute(command, table.known(), Caller.PRESENT));
            scheduler.await(scheduling);
        } catch (TidemarkException e) {
            // After an unknown outcome a second copy of the request may still name the table.
            if (e.code() != ErrorCode.UNAVAILABLE) {
                host.lifetime().attempt("Dropping the unnamed table " + header.id(), () -> table.drop(false));
            }
            throw e;
        }
        if (!host.liveNames().claim(new Catalog.Entry(name, vacancy.generation(), header.id()))) {
            table.drop(false);
            throw exists(name);
        }
        if (!first.isEmpty()) {
            host.lifetime().attempt("Unstaging table " + name, () -> staged.remove(header.id(), name));
        }
        if (vacancy.forerunner() instanceof TableState old) {
            host.lifetime()
                    .attempt(
                            "Deleting the dropped table " + old.id(),
                            () -> DropsByName.deleteUnlessKept(
                                    host.node(), tables.hosted(old.id()).timeline()));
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
        Catalog catalog = host.liveNames().catalog();
        boolean shutOut;
        try {
            FreeName vacancy = vacancy(name, Caller.PRESENT);
            String id = vacancy.newId();
            if (vacancy.forerunner() instanceof TableState old) {
                new ForerunnerRequests(host.node()).save(old);
            }
            host.logOf(id)
                    .create(
                            vacancy.creation(new TableHeader(
                                    id, name, new Schema(List.of(), List.of()), Retention.DEFAULT, true)),
                            host.node().scheduler().nowMillis());
            shutOut = catalog.claim(new Catalog.Entry(name, vacancy.generation(), id));
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.EXISTS) {
                throw e;
            }
            shutOut = catalog.latest(name)
                    .filter(other -> !other.tableId().equals(unnamed.id()))
                    .isPresent();
        }
        if (shutOut) {
            tables.hosted(unnamed.id()).drop(false);
        }
    }

    /** Throws {@code exists} unless it is dropped. */
    private TableState droppedTable(Catalog.Entry entry) {
        HostedTable table = tables.hosted(entry.tableId());
        // A drop is final.
        TableState old = table.known().header().dropped()
                ? table.known()
                : table.timeline().fresh().state();
        if (!old.header().dropped()) {
            // This may be the repeat of a request whose server died just after it claimed the name.
            host.liveNames().list(table.timeline());
            throw exists(entry.name());
        }
        return old;
    }

    private static TidemarkException exists(String name) {
        return ErrorCode.EXISTS.error("Table '" + name + "' already exists");
    }
}
