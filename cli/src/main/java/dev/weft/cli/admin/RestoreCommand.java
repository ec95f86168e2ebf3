package dev.weft.cli.admin;

import dev.weft.backup.BackupFile;
import dev.weft.cli.common.Console;
import dev.weft.cli.common.DirOption;
import dev.weft.config.ClusterConfig;
import dev.weft.local.UserError;
import dev.weft.membership.client.Admin;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description =
                "Puts a backup into a running cluster of any size that has no objects. If it is stopped, run it again.")
public final class RestoreCommand implements Callable<Integer> {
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
        try (BackupFile backup = BackupFile.open(file);
                Admin admin = Admin.connect(config)) {
            long objects = new Restoring(config, admin, backup).run(allowMissingClasses);
            System.out.println("Restored " + Console.count(objects, "object") + " from " + file + ".");
        } catch (IllegalArgumentException e) {
            throw new UserError(String.valueOf(e.getMessage()), e);
        } catch (IOException e) {
            throw new UserError("cannot read " + file + " (" + e + ")", e);
        }
        return 0;
    }
}
