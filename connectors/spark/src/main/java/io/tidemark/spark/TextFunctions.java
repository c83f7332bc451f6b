package io.tidemark.spark;

import com.ibm.icu.lang.UCharacter;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.Lower;
import org.apache.spark.sql.catalyst.expressions.String2TrimExpression;
import org.apache.spark.sql.catalyst.expressions.StringReplace;
import org.apache.spark.sql.catalyst.expressions.Upper;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.unsafe.types.UTF8String;

/**
 * Spark's functions of text that lie within an index's. Spark's {@code g} lies within {@code f} if {@code f(g(x)) = f(x)} for
 * every text, since {@code g(x) = v} then implies {@code f(x) = f(v)}.
 */
final class TextFunctions {
    private static final String NO_SPACES = "no_spaces";
    private static final int UNICODE_OF_INDEXES = 16;
    /** Spark changes case by the JVM's locale, and these have rules of their own. */
    private static final Set<String> SPECIAL_LANGUAGES = Set.of("az", "el", "hy", "lt", "tr");

    private TextFunctions() {}

    static Optional<String> nameOf(Expression call) {
        if (!Scala.list(call.children()).stream().allMatch(child -> Column.comparesAsIndexed(child.dataType()))) {
            return Optional.empty();
        }
        if ((call instanceof Upper || call instanceof Lower) && changesCaseAsIndexesDo()) {
            return Optional.of(call instanceof Upper ? "upper" : "lower");
        }
        boolean trims = call instanceof String2TrimExpression && call.children().size() == 1;
        boolean removes = call instanceof StringReplace replace
                && isText(replace.searchExpr(), " ")
                && isText(replace.replaceExpr(), "");
        return trims || removes ? Optional.of(NO_SPACES) : Optional.empty();
    }

    /** Removing spaces commutes with a change of case. Two different changes of case lie within neither. */
    static boolean mayFollow(List<String> earlier, String name) {
        return name.equals(NO_SPACES)
                || earlier.stream().allMatch(other -> other.equals(name) || other.equals(NO_SPACES));
    }

    private static boolean changesCaseAsIndexesDo() {
        return UCharacter.getUnicodeVersion().getMajor() <= UNICODE_OF_INDEXES
                && Boolean.parseBoolean(SQLConf.get().getConfString("spark.sql.icu.caseMappings.enabled", "true"))
                && !SPECIAL_LANGUAGES.contains(Locale.getDefault().getLanguage());
    }

    private static boolean isText(Expression expression, String text) {
        return expression instanceof Literal literal
                && UTF8String.fromString(text).equals(literal.value());
    }
}
