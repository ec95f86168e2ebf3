package dev.weft.local;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The folder with Weft's {@code lib/}, {@code conf/} and {@code apps/}. */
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
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.add("@" + home.resolve("conf/common.options"));
        if (role == Role.NODE || role == Role.CLIENT) {
            command.add("@" + home.resolve("conf/member.options"));
            command.add("@" + home.resolve("conf/compiler.options"));
        }
        command.add("@" + home.resolve("conf/" + role + ".options"));
        Stream.of(System.getenv().getOrDefault("WEFT_OPTS", "").split("\\s+"))
                .filter(option -> !option.isEmpty())
                .forEach(command::add);
        command.addAll(jvmOptions);
        command.addAll(List.of("-Dweft.home=" + home, "-cp", home.resolve("lib") + "/*", "dev.weft.cli.Main"));
        command.addAll(args);
        return new ProcessBuilder(command);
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
