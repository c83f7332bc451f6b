package io.tidemark.cli.write;

import io.tidemark.cli.common.Tuples;
import io.tidemark.cli.common.Words;
import io.tidemark.client.TableWriter;
import io.tidemark.core.ErrorCode;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Values;
import io.tidemark.format.text.InputRules;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "delete",
        description = "Delete rows by their record keys, in one commit. A key that is not there is no error.",
        footer = {
            "  tidemark delete parcels --key p-17 --key p-18",
            "  tidemark delete events --key '[\"p-17\", 3]'",
            "  tidemark delete parcels keys.csv"
        })
public final class DeleteCommand extends UploadingCommand {
    @Parameters(
            index = "1..*",
            paramLabel = "FILE",
            description = "A file of the key columns, or - for standard input.")
    private List<String> files = new ArrayList<>();

    @Option(names = "--key", paramLabel = "VALUE", description = "One key; a JSON array for a key of several columns.")
    private List<String> keys = new ArrayList<>();

    @Override
    List<String> upload(TableWriter writer, InputRules rules) {
        if (files.isEmpty() && keys.isEmpty()) {
            throw ErrorCode.INVALID.error("Nothing to delete. Give --key VALUE, or a file of keys.");
        }
        List<Column> columns = writer.columns(PartKind.DELETES);
        List<String> parts = new ArrayList<>(uploadFiles(writer, PartKind.DELETES, rules, files));
        if (!keys.isEmpty()) {
            parts.addAll(uploadRows(writer, PartKind.DELETES, keys.stream().map(key -> parse(key, columns, rules))));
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
                    return Values.parse(columns.get(i).type(), text);
                })
                .toArray();
    }
}
