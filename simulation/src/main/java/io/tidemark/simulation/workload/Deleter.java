package io.tidemark.simulation.workload;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.simulation.check.Oracle;
import io.tidemark.simulation.cluster.Client;
import io.tidemark.simulation.model.Question;
import io.tidemark.simulation.world.Dice;
import java.util.ArrayList;
import java.util.List;

/** Deletes rows by random conditions, and repeats some of its requests much later. */
final class Deleter {

    private final Client client;
    private final Dice dice;
    private final List<Question> asked = new ArrayList<>();

    Deleter(Client client, Dice dice) {
        this.client = client;
        this.dice = dice;
    }

    void step() {
        Oracle oracle = client.oracle();
        boolean repeats = !asked.isEmpty() && dice.chance(0.25);
        if (!repeats) {
            Schema schema = client.table().schema();
            Column column = dice.oneOf(schema.columns().stream()
                    .filter(any -> !any.type().nested())
                    .toList());
            String term = dice.chance(0.2) ? dice.among("load.code", "lower(load.parcels[].code)") : column.name();
            IndexSpec keys =
                    new IndexSpec(0, Layout.SORTED, IndexTerms.parse(schema, List.of(term), "delete by"), null);
            asked.add(Question.random(dice, oracle.model(), schema, term, keys));
        }
        int number = repeats ? dice.nextInt(asked.size()) : asked.size() - 1;
        String requestId = client.process().name() + "-" + number;
        try {
            client.deleteWhere(requestId, asked.get(number));
        } catch (TidemarkException e) {
            boolean forgotten = e.code() == ErrorCode.EXPIRED
                    && oracle.model().instantOf(requestId).orElse(Long.MAX_VALUE)
                            < oracle.state().ledger().voidBefore();
            boolean endless = asked.get(number).condition() instanceof Condition.Range range
                    && range.from() == null
                    && range.to() == null;
            boolean failed = e.code() == ErrorCode.REFUSED && oracle.deletionFailed(requestId);
            if (!forgotten && !failed && !endless && !oracle.state().header().dropped() && !oracle.explains(e)) {
                throw e;
            }
        }
    }
}
