package dev.weft.cli.survey;

import dev.weft.survey.Coverage;
import dev.weft.survey.Deadlocks;
import dev.weft.survey.Surveyor;
import picocli.CommandLine.Command;

@Command(name = "deadlocks", description = "Finds cycles of threads that queue for each other's locks, across nodes.")
public final class DeadlocksCommand extends SurveyCommand<Deadlocks> {
    @Override
    Deadlocks survey(Surveyor surveyor) throws InterruptedException {
        return Deadlocks.of(surveyor.begin());
    }

    @Override
    Coverage coverage(Deadlocks report) {
        return report.coverage();
    }

    @Override
    void print(Deadlocks report) {
        for (Deadlocks.Deadlock deadlock : report.deadlocks()) {
            line("Deadlock of " + deadlock.cycle().size() + " threads, with " + deadlock.blockedBehind()
                    + " more behind it:");
            for (Deadlocks.Link link : deadlock.cycle()) {
                line("  " + label(link.thread(), link.name()) + " has queued " + time(link.millis()) + " for "
                        + link.object() + " on " + link.member() + ", held by " + link.holder());
            }
            line("Kill any one of them to break it: weft kill "
                    + deadlock.cycle().getFirst().thread() + " --dir " + dir.path);
        }
        if (report.deadlocks().isEmpty()) {
            line(report.coverage().complete() ? "No deadlocks." : "No deadlocks among the members that answered.");
        }
    }
}
