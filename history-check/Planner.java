import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidemark.connector.Field;
import io.tidemark.connector.Filter;
import io.tidemark.connector.Plan;
import io.tidemark.connector.PlanClient;
import io.tidemark.connector.PlanRequest;
import io.tidemark.connector.Source;
import io.tidemark.connector.Term;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Asks for a plan through the client that Spark's and Trino's connectors share, for each line of JSON on its input, and
 * replies with the plan. The argument is the servers' URLs, with commas between them.
 */
public final class Planner {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final List<String> COLUMNS = List.of("id", "postcode", "stamp");

    public static void main(String[] arguments) throws IOException {
        try (PlanClient client = new PlanClient(arguments[0], System.getenv("TIDEMARK_TOKEN"), Duration.ofSeconds(3))) {
            for (String line = IO.readln(); line != null; line = IO.readln()) {
                Plan plan = plan(client, JSON.readTree(line));
                IO.println(JSON.writeValueAsString(
                        plan instanceof Plan.Files files ? Map.of("files", files.files()) : plan));
            }
        }
    }

    private static Plan plan(PlanClient client, JsonNode query) {
        boolean delta = query.get("delta").asBoolean();
        String id = query.get("id").asText();
        String location = query.get("location").asText();
        PlanRequest request = PlanRequest.of(
                delta ? Source.delta(id, location) : Source.iceberg(id, location),
                query.get("snapshot_id").asLong(),
                query.path("manifest_list").textValue(),
                Filter.in(
                        term(query.get("column").asText(), delta),
                        query.get("in").valueStream().map(JsonNode::asText).toList()));
        List<Term> columns = COLUMNS.stream().map(name -> term(name, delta)).toList();
        return query.get("wants_rows").asBoolean() ? client.rows(request, columns) : client.positions(request);
    }

    private static Term term(String column, boolean delta) {
        return new Term(delta ? Field.delta(column) : Field.iceberg(COLUMNS.indexOf(column) + 1), "string");
    }
}
