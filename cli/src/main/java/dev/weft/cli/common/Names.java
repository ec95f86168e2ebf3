package dev.weft.cli.common;

import dev.weft.local.Role;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/** Names of nodes, clients and machines end up in logs and file names, so they are plain. */
public final class Names implements CommandLine.ITypeConverter<String> {
    @Override
    public String convert(String name) {
        if (!name.matches("[A-Za-z0-9][A-Za-z0-9._:-]{0,99}")) {
            throw new CommandLine.TypeConversionException(
                    "a name has up to 100 letters, digits and . _ : - and starts with a letter or digit");
        }
        return name;
    }

    /** The first controller has index 0. */
    public static String ofController(int index) {
        return Role.CONTROLLER + "-" + (index + 1);
    }

    /** For a table: the machine, after its zone if it has one. */
    public static String ofPlace(String machine, @Nullable String zone) {
        return zone == null || zone.isEmpty() ? machine : zone + "/" + machine;
    }

    /** The name under which the console in that process joins the cluster. */
    public static String ofConsole(long pid) {
        return "console-" + pid;
    }

    /** What follows a node's state in a table. */
    public static String ofSpeed(boolean slow, boolean behind) {
        return slow ? ", slow" : behind ? ", behind" : "";
    }
}
