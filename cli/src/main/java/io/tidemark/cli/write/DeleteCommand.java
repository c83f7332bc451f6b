package io.tidemark.cli.write;

import io.tidemark.cli.common.Tuples;
import io.tidemark.cli.common.Words;
import io.tidemark.cli.read.MatchOptions;
import io.tidemark.client.CommitOutcome;
import io.tidemark.client.Match;
import io.tidemark.client.Table;
import io.tidemark.client.TableWriter;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.http.Json;
import io.tidemark.core.ErrorCode;
import io.tidemark.format.part.Omissions;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.schema.Column;
import io.tidemark.format.text.InputRules;
import io.tidemark.format.text.JsonValues;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "delete",
        description =
                "Delete rows by their record keys or by a condition on a column, all at once. Finding none is no error.",
        footer = {
            "  tidemark delete parcels --key p-17 --key p-18",
            "  tidemark delete events --key '[\"p-17\", 3]'",
            "  tidemark delete parcels keys.csv",
            "  tidemark delete events --column event_time --to 2027-01-01T00:00:00Z",
            "  tidemark delete events --column status lost returned"
        })
public final class DeleteCommand extends UploadingCommand {
    @Parameters(
            index = "1..*",
            paramLabel = "FILE",
            description =
                    "A file of the key columns, or - for standard input. If it also has the table's --latest-by column, newer rows stay. With --column, a value.")
    private List<String> files = new ArrayList<>();

    @Option(names = "--key", paramLabel = "VALUE", description = "One key; a JSON array for a key of several columns.")
    private List<String> keys = new ArrayList<>();

    @Option(
            names = "--column",
            paramLabel = "NAME",
            description = "Delete the rows in which this column meets the condition. It needs no index.")
    private @Nullable String column;

    @Mixin
    private MatchOptions condition;

    @Override
    protected void run(TidemarkClient client, Table table) throws IOException {
        if (column == null ? condition.anyGiven() : !keys.isEmpty()) {
            throw ErrorCode.INVALID.error("Give either keys, or --column with a condition");
        }
        if (!(column instanceof String name)) {
            super.run(client, table);
            return;
        }
        Match match = condition.match(files, terminal(), table, () -> List.of(name), input.format(), input.csv());
        long before = hasRequestId() ? table.info().instant() : 0;
        CommitOutcome.Done done = commit(requestId -> table.deleteWhere(requestId, name, match));
        long instant = done.instant();
        if (done.repeated() || instant <= before) {
            reportRepeat(instant);
            return;
        }
        report(
                Json.object().put("instant", instant),
                "The matching rows of " + table.name() + " are gone from instant " + instant + " on.");
    }

    @Override
    List<String> upload(TableWriter writer, InputRules rules) {
        if (files.isEmpty() && keys.isEmpty()) {
            throw ErrorCode.INVALID.error("Nothing to delete. Give --key VALUE, or a file of keys.");
        }
        List<Column> columns = writer.columns(PartKind.DELETES);
        List<String> parts = new ArrayList<>(uploadFiles(
                writer,
                writer.ranked() ? PartKind.RANKED_DELETES : PartKind.DELETES,
                rules,
                Omissions.Said.NOTHING,
                files));
        if (!keys.isEmpty()) {
            parts.addAll(uploadRows(
                    writer, PartKind.DELETES, keys.stream().map(key -> parse(key, columns, rules)), new Omissions()));
        }
        return parts;
    }

    @Override
    String summary(long rows, String table) {
        return "Deleted " + Words.count(rows, "key") + " from " + table;
    }

    private static Object[] parse(String key, List<Column> columns, InputRules rules) {
        List<@Nullable String> texts = columns.size() == 1 ? Collections.singletonList(key) : Tuples.parse(key);
        if (texts.size() != columns.size() || texts.contains(null)) {
            throw ErrorCode.INVALID.error("Invalid key '" + key + "': give a value for each of "
                    + columns.stream().map(Column::name).toList());
        }
        return IntStream.range(0, columns.size())
                .mapToObj(i -> {
                    String text = Objects.requireNonNull(texts.get(i));
                    rules.checkSpelling(columns.get(i), text);
                    return JsonValues.parseFlat(columns.get(i).type(), text);
                })
                .toArray();
    }
}
