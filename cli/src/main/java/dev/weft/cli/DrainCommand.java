package dev.weft.cli;

import dev.weft.local.Progress;
import dev.weft.local.UserError;
import dev.weft.membership.Admin;
import dev.weft.membership.ClusterStatus;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "drain", description = "Moves everything off a node, and returns when it can be stopped for good.")
final class DrainCommand implements Callable<Integer> {
    private static final Duration POLL = Duration.ofMillis(250);

    /** How long copying may go on past the deadline before the command stops watching it. */
    private static final Duration COPY_LIMIT = Duration.ofMinutes(10);

    @Parameters(paramLabel = "NODE", description = "As `weft status` shows it.")
    String node = "";

    @Mixin
    DirOption dir = new DirOption();

    @Option(
            names = "--deadline",
            paramLabel = "SECONDS",
            description =
                    "Threads that are still inside the node's objects then are failed. Default: ${DEFAULT-VALUE}.")
    int deadlineSeconds = 60;

    @Option(names = "--cancel", description = "Lets a draining or drained node hold objects again.")
    boolean cancel;

    @Override
    public Integer call() throws InterruptedException {
        if (deadlineSeconds < 1) {
            throw new UserError("--deadline takes 1 second or more, not " + deadlineSeconds);
        }
        try (Admin admin = Admin.connect(dir.config())) {
            if (cancel) {
                admin.undrain(node, StatusCommand.ANSWER_LIMIT);
                System.out.println(node + " may hold objects again.");
            } else {
                admin.drain(node, StatusCommand.ANSWER_LIMIT);
                awaitEmpty(admin);
                System.out.println(node + " holds nothing now, and can be stopped.");
            }
        }
        return 0;
    }

    private void awaitEmpty(Admin admin) throws InterruptedException {
        Progress progress = new Progress(Console::say);
        long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(deadlineSeconds);
        boolean evicted = false;
        while (true) {
            ClusterStatus status = admin.status(StatusCommand.ANSWER_LIMIT);
            ClusterStatus.MemberInfo member = status.members().stream()
                    .filter(each ->
                            each.profile().isNode() && each.profile().name().equals(node))
                    .findFirst()
                    .orElse(null);
            if ((member == null || member.copies() == 0) && status.shardsFullyCopied() == status.shards()) {
                return;
            }
            long late = System.nanoTime() - deadline;
            if (late > 0 && !evicted && member != null && member.primaries() > 0) {
                Console.say("the deadline has passed; failing the threads that are still on " + node);
                admin.evict(member.incarnation(), StatusCommand.ANSWER_LIMIT);
                evicted = true;
            }
            if (late > COPY_LIMIT.toNanos()) {
                throw new UserError(node + " is not drained yet, so do not stop it; the drain goes on, and"
                        + " `weft status` shows how far it is");
            }
            progress.report(
                    member == null || member.copies() == 0
                            ? status.shardsFullyCopied() + " of " + status.shards() + " shards have all their copies"
                            : node + " serves " + member.primaries() + " shards and holds " + member.copies());
            Thread.sleep(POLL);
        }
    }
}
