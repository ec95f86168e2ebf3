package dev.weft.cli.admin;

import dev.weft.backup.Age;
import dev.weft.backup.BackupFile;
import dev.weft.backup.Restore;
import dev.weft.config.ClusterConfig;
import dev.weft.local.UserError;
import dev.weft.membership.Restoration;
import dev.weft.membership.Restoration.Stage;
import dev.weft.membership.client.Admin;
import dev.weft.thread.SavedStates;
import dev.weft.thread.resident.StoredKeys;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** One command's way through the stages of a {@link Restoration}, from wherever an earlier one stopped. */
final class Restoring {
    private static final Duration READY_LIMIT = Duration.ofMinutes(2);

    private final ClusterConfig config;
    private final Admin admin;
    private final BackupFile backup;
    private final Age age;
    private final long firstToken;
    private final long command = new SecureRandom().nextLong();

    /** As this command found it, or last made it. */
    private Restoration restoration;

    Restoring(ClusterConfig config, Admin admin, BackupFile backup) throws IOException {
        this.config = config;
        this.admin = admin;
        this.backup = backup;
        Instant now = Instant.now();
        age = backup.age().grownTo(now);
        firstToken = backup.age().firstTokenAt(now);
        restoration = admin.view(Tool.ANSWER_LIMIT).restoration();
    }

    /** Returns how many objects the backup has, once all are saved and the cluster serves. */
    long run(boolean allowMissingClasses) throws IOException, InterruptedException {
        boolean resumes = restoration.stage() == Stage.FILLING;
        if (resumes && restoration.backup() != backup.fingerprint()) {
            throw new UserError("the cluster has a part of another backup, and two cannot be mixed; finish that restore"
                    + " with its own file, or restore this one into a new cluster");
        }
        try (Tool tool = Tool.join(config, "restore")) {
            // Beginning evicts every member, so a cluster that is in use is refused before that.
            if (!restoration.isUnderWay() && !Tool.retrying(tool.states()::isEmpty)) {
                throw hasObjects();
            }
            if (!allowMissingClasses) {
                requireClasses(backup, tool.states());
            }
        }
        advance(resumes ? Stage.FILLING : Stage.CHECKING);
        admin.await(status -> status.awaitsOnlyRestore() || status.ready(), READY_LIMIT);
        try (Tool tool = Tool.join(config, "restore")) {
            if (!resumes) {
                boolean isEmpty = Tool.retrying(tool.states()::isEmpty);
                advance(isEmpty ? Stage.FILLING : Stage.NONE);
                if (!isEmpty) {
                    throw hasObjects();
                }
            }
            long objects = fill(tool.states());
            advance(Stage.NONE);
            return objects;
        }
    }

    private void advance(Stage stage) {
        restoration = new Restoration(restoration.step() + 1, stage, command, backup.fingerprint());
        admin.restore(restoration, age.epoch(), age.term(), Tool.ANSWER_LIMIT);
    }

    private long fill(SavedStates cluster) {
        try {
            return Restore.run(backup, cluster, restoration, firstToken);
        } catch (IOException | IllegalStateException e) {
            throw new UserError(
                    "the restore stopped: " + e.getMessage()
                            + ". The cluster serves nothing until a restore of this file"
                            + " has ended; if `weft status` says that none has, run it again",
                    e);
        }
    }

    private static UserError hasObjects() {
        return new UserError(
                "the cluster has objects, and a restore replaces none; restore into a new cluster before any"
                        + " client uses it");
    }

    /** Under a renamed class the objects would be out of sight, and their callers would start afresh. */
    private static void requireClasses(BackupFile backup, SavedStates cluster)
            throws IOException, InterruptedException {
        Set<String> names = new TreeSet<>();
        backup.forEach(stored -> {
            if (StoredKeys.isObject(stored.ref())) {
                names.add(stored.ref().type());
            }
        });
        List<String> missing = Tool.retrying(
                () -> names.stream().filter(name -> !cluster.hasClass(name)).toList());
        if (!missing.isEmpty()) {
            throw new UserError("the backup has objects of " + String.join(", ", missing) + ", and the cluster's"
                    + " application has no such shared class; nothing was restored. If a class was renamed, give its old name"
                    + " in @RenamedFrom on the new one. If it was removed, add --allow-missing-classes");
        }
    }
}
