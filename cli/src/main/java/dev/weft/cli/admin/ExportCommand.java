package dev.weft.cli.admin;

import dev.weft.cli.common.Console;
import dev.weft.cli.common.DirOption;
import dev.weft.local.UserError;
import dev.weft.thread.ObjectViews;
import dev.weft.thread.Scan;
import java.io.BufferedWriter;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "export",
        description = "Prints a line of JSON for each object of a class, while the cluster serves. It is no snapshot.")
public final class ExportCommand implements Callable<Integer> {
    private static final Duration PROGRESS_EVERY = Duration.ofSeconds(1);

    @Parameters(paramLabel = "CLASS", description = "A shared class. The package may be left out.")
    String type = "";

    @Mixin
    DirOption dir = new DirOption();

    @Option(names = "--json", description = "Changes nothing: the output is always JSON.")
    boolean json;

    @Option(names = "--follow", description = "Goes on with each change and deletion, until it is stopped.")
    boolean follow;

    @Option(
            names = "--cursor",
            paramLabel = "FILE",
            description = "With --follow: goes on from the cursor in this file, if it exists, and keeps it up to date.")
    @Nullable
    Path cursorFile;

    private long objects;
    private long errors;

    @Override
    public Integer call() throws InterruptedException {
        if (cursorFile != null && !follow) {
            throw new UserError("--cursor needs --follow");
        }
        Following following = follow ? new Following(cursorFile) : null;
        // System.out would hide that the disk is full, or that the reader has gone.
        try (Tool tool = Tool.join(dir.config(), "export");
                Writer out = new BufferedWriter(
                        new OutputStreamWriter(new FileOutputStream(FileDescriptor.out), StandardCharsets.UTF_8),
                        1 << 16)) {
            if (following != null) {
                following.print(tool, type, out);
                return 0;
            }
            print(tool.viewing(views -> views.all(type)), out);
        } catch (IOException e) {
            throw new UserError("the export is not complete, since its output cannot be written: " + e.getMessage(), e);
        }
        if (errors > 0) {
            throw new UserError("of " + Console.count(objects, "object") + ", " + errors
                    + " could not be shown; see \"error\" in their lines");
        }
        Console.say("exported " + Console.count(objects, "object"));
        return 0;
    }

    private void print(Scan scan, Writer out) throws IOException, InterruptedException {
        long saidNanos = System.nanoTime();
        while (Tool.looking(scan::hasNext)) {
            ObjectViews.Line line = ObjectViews.Line.of(scan.next());
            out.append(line.json()).append('\n');
            objects++;
            errors += line.hasState() ? 0 : 1;
            if (System.nanoTime() - saidNanos > PROGRESS_EVERY.toNanos()) {
                saidNanos = System.nanoTime();
                Console.say(Console.count(objects, "object") + " so far, " + (int) (100 * scan.progress())
                        + "% of the shards");
            }
        }
    }
}
