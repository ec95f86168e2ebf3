package dev.weft.cli.common;

import dev.weft.local.UserError;
import dev.weft.weave.AppCode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The option that names an application. */
public final class AppOption {
    @Option(
            names = "--app",
            required = true,
            paramLabel = "APP.jar",
            description = "The application's jar, or a folder of jars or classes. Repeat it for each library.")
    public List<Path> jars = new ArrayList<>();

    public AppCode load() {
        return UserError.ifRefused(() -> AppCode.load(jars));
    }
}
