package io.tidemark.simulation.workload;

import io.tidemark.engine.cluster.server.TableDefinition;
import io.tidemark.engine.command.DropTable;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Schema;
import io.tidemark.simulation.check.Oracle;
import io.tidemark.simulation.cluster.Client;
import io.tidemark.simulation.cluster.Cluster;
import io.tidemark.simulation.model.Cargo;
import io.tidemark.simulation.world.Dice;
import io.tidemark.simulation.world.RarePath;
import io.tidemark.simulation.world.World;
import io.tidemark.timeline.state.Retention;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The owner of another table on the same nodes, who drops it and makes it again. Its tables are alike from the start, so
 * that their instants and ids meet. They take the main table's files, the other neighbours', and new ones at old paths.
 */
final class Neighbour {
    private final Cluster cluster;
    private final World world;
    private final Dice dice;
    private final Client owner;
    private final RowMaker rows;
    private final Retention retention;
    private final List<Cargo> sharedFiles;
    private @Nullable Client table;
    private int tablesMade;
    private int ownFiles;
    private int mostOwnFiles;

    /** All neighbours have the same {@code sharedFiles}, and add to them. */
    Neighbour(Cluster cluster, Client owner, RowMaker rows, Retention retention, List<Cargo> sharedFiles) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.dice = world.dice();
        this.owner = owner;
        this.rows = rows;
        this.retention = retention;
        this.sharedFiles = sharedFiles;
    }

    Optional<Oracle> oracle() {
        return Optional.ofNullable(table).map(Client::oracle);
    }

    void step() {
        Client client = table;
        if (client == null || client.oracle().state().header().dropped()) {
            create();
            return;
        }
        Writer writer = new Writer(client, dice, rows, 0.3);
        switch (dice.nextInt(12)) {
            case 0, 1 -> client.execute(new DropTable());
            case 2 -> writer.step();
            case 3, 4, 5 -> new Reader(cluster, client).step();
            case 6, 7, 8 -> writer.commit(client.newRequest(List.of(ownFile(client)), true));
            default -> writer.commit(client.newRequest(List.of(sharedFile(client)), true));
        }
    }

    private void create() {
        Shape shape = dice.among(Shape.NO_KEY, Shape.KEY, Shape.COMPOSITE_KEY);
        Client client = owner.create(new TableDefinition(owner.process().name(), shape.schema(), retention));
        world.reachIf(tablesMade++ > 0, RarePath.TABLE_MADE_AGAIN);
        table = client;
        ownFiles = 0;
        client.plan(
                "first",
                List.of(dice.among("id", "tag", "serial")),
                dice.among(Layout.HASH, Layout.HASH, Layout.SORTED),
                0);
    }

    private Cargo ownFile(Client client) {
        world.reachIf(ownFiles < mostOwnFiles, RarePath.NEW_FILE_AT_AN_OLD_PATH);
        String name = owner.process().name() + "/" + ownFiles++;
        mostOwnFiles = Math.max(mostOwnFiles, ownFiles);
        Schema schema = client.oracle().state().schema();
        return client.writeFile(name, schema, rows.rows(schema));
    }

    private Cargo sharedFile(Client client) {
        Schema schema = client.oracle().state().schema();
        Oracle main = cluster.oracle();
        boolean fromMain = dice.chance(0.4) && main.state().schema().columns().equals(schema.columns());
        List<Cargo> files = fromMain ? main.model().files() : sharedFiles;
        if (!files.isEmpty() && dice.chance(0.8)) {
            world.reach(RarePath.FILE_SHARED_BY_TABLES);
            return dice.oneOf(files);
        }
        Cargo file = client.writeFile(schema, rows.rows(schema));
        sharedFiles.add(file);
        return file;
    }
}
