package dev.weft.cli.admin;

import dev.weft.backup.Age;
import dev.weft.backup.BackupFile;
import dev.weft.cli.common.Console;
import dev.weft.cli.common.DirOption;
import dev.weft.config.ClusterConfig;
import dev.weft.local.UserError;
import dev.weft.membership.Restoration;
import dev.weft.membership.View;
import dev.weft.membership.client.Admin;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "backup", description = "Writes every object's saved state to a file, while the cluster serves.")
public final class BackupCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "A new file.")
    Path file = Path.of("");

    @Mixin
    DirOption dir = new DirOption();

    @Override
    public Integer call() throws InterruptedException {
        if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
            throw exists();
        }
        ClusterConfig config = dir.config();
        try (Admin admin = Admin.connect(config)) {
            View view = admin.view(Tool.ANSWER_LIMIT);
            if (view.restoration().isUnderWay()) {
                throw new UserError("nothing was backed up, because " + Restoration.UNDER_WAY);
            }
            Age age = Age.of(view, Instant.now());
            try (Tool tool = Tool.join(config, "backup")) {
                long objects = Tool.retrying(() -> BackupFile.write(file, age, tool.states()::export));
                System.out.println("Backed up " + Console.count(objects, "object") + " to " + file + ".");
            }
        } catch (FileAlreadyExistsException e) {
            throw exists();
        } catch (IOException e) {
            throw new UserError(
                    "cannot write " + file + " (" + e + "); check its folder, the free space, and that its"
                            + " file system has hard links",
                    e);
        }
        return 0;
    }

    private UserError exists() {
        return new UserError(file + " exists; give the backup a new name");
    }
}
