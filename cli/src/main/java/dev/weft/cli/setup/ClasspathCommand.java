package dev.weft.cli.setup;

import dev.weft.Weft;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

@Command(name = "classpath", description = "Prints the path of the API jar, for `javac -cp`.")
public final class ClasspathCommand implements Callable<Integer> {
    @Override
    public Integer call() throws URISyntaxException {
        System.out.println(Path.of(
                Weft.class.getProtectionDomain().getCodeSource().getLocation().toURI()));
        return 0;
    }
}
