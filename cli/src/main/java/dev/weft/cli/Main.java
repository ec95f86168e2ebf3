package dev.weft.cli;

import dev.weft.bench.BenchCommand;
import dev.weft.bench.BenchSumCommand;
import dev.weft.check.CheckCommand;
import dev.weft.cli.admin.AcceptDataLossCommand;
import dev.weft.cli.admin.BackupCommand;
import dev.weft.cli.admin.CheckAppCommand;
import dev.weft.cli.admin.DrainCommand;
import dev.weft.cli.admin.ExportCommand;
import dev.weft.cli.admin.FleetRollCommand;
import dev.weft.cli.admin.GetCommand;
import dev.weft.cli.admin.MigrateCommand;
import dev.weft.cli.admin.RestoreCommand;
import dev.weft.cli.admin.StatusCommand;
import dev.weft.cli.admin.UpgradeCommand;
import dev.weft.cli.common.Console;
import dev.weft.cli.process.ConsoleCommand;
import dev.weft.cli.process.ControllerCommand;
import dev.weft.cli.process.MachineCommand;
import dev.weft.cli.process.NodeCommand;
import dev.weft.cli.process.Program;
import dev.weft.cli.process.RunCommand;
import dev.weft.cli.setup.ClasspathCommand;
import dev.weft.cli.setup.ClusterCommand;
import dev.weft.cli.setup.DemoCommand;
import dev.weft.cli.setup.InitCommand;
import dev.weft.cli.setup.PrepareCommand;
import dev.weft.cli.setup.RekeyCommand;
import dev.weft.cli.survey.DeadlocksCommand;
import dev.weft.cli.survey.InterventionCommand;
import dev.weft.cli.survey.LocksCommand;
import dev.weft.cli.survey.SlowCommand;
import dev.weft.cli.survey.StackCommand;
import dev.weft.cli.survey.SurveyCommand;
import dev.weft.cli.survey.ThreadsCommand;
import dev.weft.config.ConfigException;
import dev.weft.jdk.JdkInternals;
import dev.weft.local.Undo;
import dev.weft.local.UserError;
import dev.weft.loop.CompleterPatch;
import dev.weft.loop.SocketPatch;
import dev.weft.member.HeapKeeper;
import dev.weft.member.HomeCore;
import dev.weft.member.JvmPriorities;
import dev.weft.membership.client.AdminException;
import dev.weft.model.Address;
import dev.weft.net.HostNames;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;

/** The entry point of every Weft process. */
@Command(
        name = "weft",
        description = "Runs Java programs whose threads, locks and interrupts span machines.",
        synopsisSubcommandLabel = "COMMAND")
public final class Main {
    private static final List<Class<?>> COMMANDS = List.of(
            DemoCommand.class,
            ClusterCommand.class,
            RunCommand.class,
            ClasspathCommand.class,
            CheckCommand.class,
            BenchCommand.class,
            BenchSumCommand.class,
            InitCommand.class,
            RekeyCommand.class,
            PrepareCommand.class,
            MachineCommand.class,
            StatusCommand.class,
            ThreadsCommand.class,
            StackCommand.class,
            LocksCommand.class,
            SlowCommand.class,
            DeadlocksCommand.class,
            InterventionCommand.Interrupt.class,
            InterventionCommand.Cancel.class,
            InterventionCommand.Kill.class,
            GetCommand.class,
            ExportCommand.class,
            ConsoleCommand.class,
            DrainCommand.class,
            FleetRollCommand.class,
            CheckAppCommand.class,
            MigrateCommand.class,
            UpgradeCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            AcceptDataLossCommand.class,
            NodeCommand.class,
            ControllerCommand.class);

    /** The commands whose own process runs an application's logical threads. */
    private static final List<String> RUN_APPLICATIONS = List.of("node", "run", "console");

    /** The commands whose output is only a log, so that its loss is no failure. */
    private static final List<String> SERVERS = List.of("node", "controller", "machine", "console");

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = CommandLine.ScopeType.INHERIT,
            description = "Shows this help.")
    boolean help;

    @Option(names = "--version", versionHelp = true, description = "Shows Weft's version.")
    boolean version;

    private Main() {}

    public static void main(String[] args) throws Throwable {
        HostNames.cacheBriefly();
        HeapKeeper.startIfWanted();
        if (args.length > 0 && RUN_APPLICATIONS.contains(args[0])) {
            prepareJdk();
        }
        JvmPriorities.lowerIfWanted();
        CommandLine weft = commandLine(args);
        int code = weft.execute(args);
        CommandLine run = weft.getSubcommands().get("run");
        if (run != null && run.getExecutionResult() instanceof Program program) {
            // From here on the JVM behaves, and ends, as it would under `java MAIN`.
            program.run();
        } else if (code == 0 && System.out.checkError() && !SERVERS.contains(args[0])) {
            Console.say("the command has done its work, but could not write all of its standard output");
            System.exit(1);
        } else {
            System.exit(code);
        }
    }

    /** This comes before anything can open a socket, and so before there is a command to report a failure. */
    private static void prepareJdk() {
        try {
            JdkInternals.requireAll();
            SocketPatch.install();
            CompleterPatch.install();
            HomeCore.prepareIfWanted();
        } catch (IllegalStateException e) {
            Console.say(String.valueOf(e.getMessage()));
            System.exit(1);
        }
    }

    private static CommandLine commandLine(String[] args) {
        CommandLine weft = new CommandLine(new Main());
        weft.getCommandSpec().version("weft " + Main.class.getPackage().getImplementationVersion());
        // Modelling a command costs time and memory, so a node does not pay for the others.
        List<Class<?>> named = COMMANDS.stream()
                .filter(type -> args.length > 0
                        && type.getAnnotation(Command.class).name().equals(args[0]))
                .toList();
        if (named.stream().anyMatch(SurveyCommand.class::isAssignableFrom)) {
            SurveyCommand.warmUp();
        }
        (named.isEmpty() ? COMMANDS : named).forEach(weft::addSubcommand);
        CommandLine run = weft.getSubcommands().get("run");
        if (run != null) {
            // All words after the main class are the program's, as they are for `java`.
            run.setStopAtPositional(true);
        }
        return weft.setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setUsageHelpWidth(100)
                .registerConverter(Address.class, Main::address)
                .registerConverter(Path.class, Main::path)
                .setExecutionStrategy(Main::executeUnlessGarbled)
                .setParameterExceptionHandler(Main::explainUsage)
                .setExecutionExceptionHandler(Main::explainFailure);
    }

    /** The JVM turns what its locale cannot decode into U+FFFD, and would then use a file of another name. */
    private static Path path(String text) {
        String whole = text.startsWith("/") ? text : System.getProperty("user.dir") + "/" + text;
        if (whole.contains("\uFFFD")) {
            throw undecoded(whole);
        }
        return Path.of(text);
    }

    /** It would likewise look for an object of another key. In UTF-8, a key may really have that character. */
    private static int executeUnlessGarbled(CommandLine.ParseResult parsed) {
        for (String word : parsed.originalArgs()) {
            if (word.contains("\uFFFD") && !"UTF-8".equals(System.getProperty("native.encoding"))) {
                throw new CommandLine.ParameterException(
                        parsed.asCommandLineList().getLast(), undecoded(word).getMessage());
            }
        }
        return new CommandLine.RunLast().execute(parsed);
    }

    private static CommandLine.TypeConversionException undecoded(String text) {
        return new CommandLine.TypeConversionException(text + " has characters that the locale's encoding, "
                + System.getProperty("native.encoding") + ", lacks; set LC_ALL to one that has them, such as C.UTF-8");
    }

    private static Address address(String text) {
        try {
            return Address.parse(text.strip());
        } catch (IllegalArgumentException e) {
            throw new CommandLine.TypeConversionException(e.getMessage());
        }
    }

    private static int explainUsage(CommandLine.ParameterException e, String[] args) {
        CommandLine command = e.getCommandLine();
        CommandSpec spec = command.getCommandSpec();
        Console.say(String.valueOf(e.getMessage()));
        if (!spec.subcommands().isEmpty()) {
            command.usage(System.err);
        } else {
            CommandLine.UnmatchedArgumentException.printSuggestions(e, command.getErr());
            System.err.println("See `" + spec.qualifiedName() + " --help`.");
        }
        return spec.exitCodeOnInvalidInput();
    }

    private static int explainFailure(Exception e, CommandLine command, CommandLine.ParseResult parsed)
            throws Exception {
        if (Undo.isExiting()) {
            return 1;
        }
        if (e instanceof UserError || e instanceof ConfigException || e instanceof AdminException) {
            Console.say(String.valueOf(e.getMessage()));
            return 1;
        }
        throw e;
    }
}
