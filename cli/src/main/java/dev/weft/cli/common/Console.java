package dev.weft.cli.common;

import com.google.gson.GsonBuilder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Results go to standard output; progress and errors go to standard error. */
public final class Console {
    private Console() {}

    public static void say(String line) {
        System.err.println("weft: " + line);
    }

    /** Such as "1 node" or "3 nodes". */
    public static String count(long number, String noun) {
        return number + " " + noun + (number == 1 ? "" : "s");
    }

    public static void printJson(Object value) {
        System.out.println(new GsonBuilder()
                .setPrettyPrinting()
                .disableHtmlEscaping()
                .create()
                .toJson(value));
    }

    /** Shows control characters as question marks. */
    public static String plain(String text) {
        return text.replaceAll("\\p{Cc}", "?");
    }

    /** The first row is the heading. Cells are shown {@link #plain}. */
    public static void printTable(List<List<Object>> rows) {
        int[] widths = new int[rows.getFirst().size()];
        for (List<Object> row : rows) {
            Arrays.setAll(widths, i -> Math.max(widths[i], row.get(i).toString().length()));
        }
        for (List<Object> row : rows) {
            System.out.println(IntStream.range(0, widths.length)
                    .mapToObj(i -> row.get(i)
                            + " ".repeat(widths[i] - row.get(i).toString().length()))
                    .collect(Collectors.joining("  "))
                    .transform(Console::plain)
                    .stripTrailing());
        }
    }
}
