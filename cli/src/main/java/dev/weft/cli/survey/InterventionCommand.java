package dev.weft.cli.survey;

import dev.weft.survey.Coverage;
import dev.weft.survey.Intervention;
import dev.weft.survey.Surveyor;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The commands that act on one thread. */
public abstract class InterventionCommand extends SurveyCommand<Intervention> {
    @Parameters(paramLabel = "ID", description = "As `weft threads` shows it.")
    String id = "";

    @Command(name = "interrupt", description = "Interrupts a thread, wherever it is now.")
    public static final class Interrupt extends InterventionCommand {
        @Override
        Intervention survey(Surveyor surveyor) throws InterruptedException {
            return Intervention.interrupt(surveyor, id);
        }
    }

    @Command(
            name = "cancel",
            description = "Interrupts a thread even if it queues for a monitor, and cancels its children.")
    public static final class Cancel extends InterventionCommand {
        @Override
        Intervention survey(Surveyor surveyor) throws InterruptedException {
            return Intervention.cancel(surveyor, id);
        }
    }

    @Command(
            name = "kill",
            description = "Fails and fences a thread. Its unreleased writes are undone and its locks freed.")
    public static final class Kill extends InterventionCommand {
        @Override
        Intervention survey(Surveyor surveyor) throws InterruptedException {
            return Intervention.kill(surveyor, id);
        }
    }

    @Override
    Coverage coverage(Intervention report) {
        return report.coverage();
    }

    @Override
    boolean isWhole(Intervention report) {
        return report.done();
    }

    @Override
    void print(Intervention report) {
        line(report.message());
    }
}
