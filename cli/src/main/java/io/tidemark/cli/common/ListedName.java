package io.tidemark.cli.common;

import picocli.CommandLine.ITypeConverter;

/** One name of a comma-separated list. Double quotes around it keep its own commas in it. */
public final class ListedName implements ITypeConverter<String> {
    @Override
    public String convert(String text) {
        return text.replaceFirst("(?s)^\"(.*,.*)\"$", "$1");
    }
}
