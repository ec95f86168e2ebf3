package dev.weft.cli.admin;

import com.google.gson.GsonBuilder;
import com.google.gson.JsonParser;
import dev.weft.cli.common.Console;
import dev.weft.cli.common.DirOption;
import dev.weft.local.UserError;
import dev.weft.thread.ObjectViews;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "get", description = "Shows one object's saved state. It takes no monitor, and makes no object.")
public final class GetCommand implements Callable<Integer> {
    private static final Pattern CONTROL = Pattern.compile("\\p{Cc}");

    @Parameters(paramLabel = "'CLASS[KEY]'", description = "Such as 'Shipment[S-17]'. The package may be left out.")
    String object = "";

    @Mixin
    DirOption dir = new DirOption();

    @Option(names = "--json", description = "Prints one line of JSON, as `weft export` does.")
    boolean json;

    @Override
    public Integer call() throws InterruptedException {
        int bracket = object.indexOf('[');
        if (bracket < 1 || !object.endsWith("]")) {
            throw new UserError("name the object as 'CLASS[KEY]', such as 'Shipment[S-17]'");
        }
        String type = object.substring(0, bracket);
        String key = object.substring(bracket + 1, object.length() - 1);
        try (Tool tool = Tool.join(dir.config(), "get")) {
            ObjectViews.Line line = tool.viewing(views -> views.one(type, key))
                    .orElseThrow(() -> new UserError("there is no " + Console.plain(object)));
            PrintStream out = new PrintStream(System.out, true, StandardCharsets.UTF_8);
            (json ? line.json() : indented(line.json()))
                    .lines()
                    .map(GetCommand::escapeControls)
                    .forEach(out::println);
            return line.hasState() ? 0 : 1;
        }
    }

    /** Gson leaves some control characters as they are. In a line of JSON they can only be inside a string. */
    private static String escapeControls(String line) {
        return CONTROL.matcher(line)
                .replaceAll(found -> Matcher.quoteReplacement(
                        "\\u%04x".formatted((int) found.group().charAt(0))));
    }

    private static String indented(String line) {
        return new GsonBuilder()
                .setPrettyPrinting()
                .serializeNulls()
                .disableHtmlEscaping()
                .create()
                .toJson(JsonParser.parseString(line));
    }
}
