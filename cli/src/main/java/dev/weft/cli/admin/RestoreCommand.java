package dev.weft.cli.admin;

import dev.weft.backup.BackupFile;
import dev.weft.backup.Restore;
import dev.weft.cli.common.Console;
import dev.weft.cli.common.DirOption;
import dev.weft.config.ClusterConfig;
import dev.weft.local.UserError;
import dev.weft.membership.client.Admin;
import dev.weft.thread.SavedStates;
import dev.weft.timers.WakeUpKey;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "restore", description = "Puts a backup into a running cluster of any size that has no objects.")
public final class RestoreCommand implements Callable<Integer> {
    private static final Duration READY_LIMIT = Duration.ofMinutes(2);

    @Parameters(paramLabel = "FILE", description = "What `weft backup` wrote.")
    Path file = Path.of("");

    @Mixin
    DirOption dir = new DirOption();

    @Option(
            names = "--allow-missing-classes",
            description = "Also restores objects of shared classes that the cluster's application no longer has.")
    boolean allowMissingClasses;

    @Override
    public Integer call() throws InterruptedException {
        ClusterConfig config = dir.config();
        try (BackupFile backup = BackupFile.open(file)) {
            prepare(config, backup);
            System.out.println("Restored " + Console.count(restore(config, backup), "object") + " from " + file + ".");
        } catch (IllegalArgumentException e) {
            throw new UserError(String.valueOf(e.getMessage()), e);
        } catch (IOException e) {
            throw new UserError("cannot read " + file + " (" + e + ")", e);
        }
        return 0;
    }

    private void prepare(ClusterConfig config, BackupFile backup) throws IOException, InterruptedException {
        BackupFile.Age age = backup.age();
        try (Admin admin = Admin.connect(config)) {
            admin.status(Tool.ANSWER_LIMIT);
            try (Tool tool = Tool.join(config, "restore")) {
                if (!Tool.retrying(tool.states()::isEmpty)) {
                    throw new UserError("the cluster in " + dir.path + " has objects, and a restore replaces none;"
                            + " restore into a new cluster before any client uses it");
                }
                if (!allowMissingClasses) {
                    requireClasses(backup, tool.states());
                }
            }
            admin.goOnFrom(age.epoch(), age.term(), Tool.ANSWER_LIMIT);
            admin.awaitReady(READY_LIMIT);
        }
    }

    /** Under a renamed class the objects would be out of sight, and their callers would start afresh. */
    private static void requireClasses(BackupFile backup, SavedStates cluster)
            throws IOException, InterruptedException {
        Set<String> names = new TreeSet<>();
        backup.forEach(object -> names.add(object.ref().type()));
        names.remove(WakeUpKey.FLAG.type());
        List<String> missing = Tool.retrying(
                () -> names.stream().filter(name -> !cluster.hasClass(name)).toList());
        if (!missing.isEmpty()) {
            throw new UserError("the backup has objects of " + String.join(", ", missing) + ", and the cluster's"
                    + " application has no such shared class; nothing was restored. If a class was renamed, give its old name"
                    + " in @RenamedFrom on the new one. If it was removed, add --allow-missing-classes");
        }
    }

    private static long restore(ClusterConfig config, BackupFile backup) {
        try (Tool tool = Tool.join(config, "restore")) {
            return Restore.run(backup, tool.states());
        } catch (IOException | IllegalStateException e) {
            throw new UserError(
                    "the restore stopped: " + e.getMessage() + ". This cluster has only some of the objects, so do"
                            + " not use it; restore into a new one",
                    e);
        }
    }
}
