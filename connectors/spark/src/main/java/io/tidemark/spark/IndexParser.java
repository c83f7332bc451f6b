package io.tidemark.spark;

import java.util.regex.Pattern;
import org.apache.spark.sql.catalyst.FunctionIdentifier;
import org.apache.spark.sql.catalyst.TableIdentifier;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.parser.ParameterContext;
import org.apache.spark.sql.catalyst.parser.ParseException;
import org.apache.spark.sql.catalyst.parser.ParserInterface;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.StructType;
import scala.collection.immutable.Seq;

/** Turns the statements on indexes into {@link IndexCommand}s, and passes all else on. */
record IndexParser(ParserInterface next) implements ParserInterface {
    /** Spark takes a name with a hyphen only in backquotes. */
    private static final Pattern HYPHENATED_SETTING =
            Pattern.compile("^(\\s*(?i:SET|RESET)\\s+)(" + Pattern.quote(Requirement.SETTING) + ")(?![\\w.-])");

    private interface Parsing {
        LogicalPlan parse(String statement) throws ParseException;
    }

    @Override
    public LogicalPlan parsePlan(String statement) throws ParseException {
        return parse(statement, next::parsePlan);
    }

    @Override
    public LogicalPlan parsePlanWithParameters(String statement, ParameterContext parameters) throws ParseException {
        return parse(statement, text -> next.parsePlanWithParameters(text, parameters));
    }

    private LogicalPlan parse(String statement, Parsing usual) throws ParseException {
        IndexSyntax syntax =
                new IndexSyntax(HYPHENATED_SETTING.matcher(statement).replaceFirst("$1`$2`"));
        String shown = syntax.shownTable().orElse(null);
        return shown == null
                ? IndexCommand.inPlaceOf(usual.parse(syntax.withTermsQuoted()))
                : IndexCommand.showing(next.parseMultipartIdentifier(shown));
    }

    @Override
    public Expression parseExpression(String text) throws ParseException {
        return next.parseExpression(text);
    }

    @Override
    public TableIdentifier parseTableIdentifier(String text) throws ParseException {
        return next.parseTableIdentifier(text);
    }

    @Override
    public FunctionIdentifier parseFunctionIdentifier(String text) throws ParseException {
        return next.parseFunctionIdentifier(text);
    }

    @Override
    public Seq<String> parseMultipartIdentifier(String text) throws ParseException {
        return next.parseMultipartIdentifier(text);
    }

    @Override
    public LogicalPlan parseQuery(String text) throws ParseException {
        return next.parseQuery(text);
    }

    @Override
    public StructType parseRoutineParam(String text) throws ParseException {
        return next.parseRoutineParam(text);
    }

    @Override
    public StructType parseTableSchema(String text) throws ParseException {
        return next.parseTableSchema(text);
    }

    @Override
    public DataType parseDataType(String text) throws ParseException {
        return next.parseDataType(text);
    }
}
