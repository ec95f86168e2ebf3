package dev.weft.local;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The folder with Weft's {@code bin/launch}, {@code lib/}, {@code conf/} and {@code apps/}. */
public record Installation(Path home) {
    /** The one that this process was started from. */
    public static Installation current() {
        String home = System.getProperty("weft.home");
        if (home == null || !Files.isDirectory(Path.of(home, "lib"))) {
            throw new UserError("no built Weft at weft.home=" + home + "; use bin/weft, or run `mvn package` first");
        }
        return new Installation(Path.of(home).toAbsolutePath());
    }

    /** The jar of an application that ships with Weft. */
    public Path app(String artifact) {
        return home.resolve("apps").resolve(artifact + ".jar");
    }

    /** The command that {@code bin/weft ARGS} would run, with more JVM options. */
    public ProcessBuilder command(Role role, List<String> jvmOptions, List<String> args) {
        List<String> command = new ArrayList<>();
        command.add(home.resolve("bin/launch").toString());
        command.addAll(jvmOptions);
        command.add(role.toString());
        command.addAll(args);
        ProcessBuilder builder = new ProcessBuilder(command);
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        return builder;
    }

    /** The command that runs a main class as a client of the cluster whose files are in {@code dir}. */
    public ProcessBuilder client(
            Path dir, List<Path> app, List<String> jvmOptions, String name, String mainClass, List<String> args) {
        List<String> words = new ArrayList<>(List.of("run", "--dir=" + dir.toAbsolutePath(), "--name=" + name));
        words.addAll(appOptions(app));
        words.add(mainClass);
        words.addAll(args);
        return command(Role.CLIENT, jvmOptions, words);
    }

    static List<String> appOptions(List<Path> app) {
        return app.stream().map(jar -> "--app=" + jar.toAbsolutePath()).toList();
    }
}
