package dev.weft.cli.survey;

import dev.weft.inspect.ThreadState;
import dev.weft.survey.Coverage;
import dev.weft.survey.StitchedStack;
import dev.weft.survey.Surveyor;
import dev.weft.survey.ThreadSummary;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "stack",
        description = "Shows one thread's stack across all nodes, with the locks that it holds and awaits.")
public final class StackCommand extends SurveyCommand<StitchedStack> {
    @Parameters(paramLabel = "ID", description = "As `weft threads` shows it.")
    String id = "";

    @Override
    StitchedStack survey(Surveyor surveyor) throws InterruptedException {
        return StitchedStack.of(surveyor.begin(), id);
    }

    @Override
    Coverage coverage(StitchedStack report) {
        return report.coverage();
    }

    @Override
    void print(StitchedStack report) {
        ThreadSummary thread = report.thread();
        line("Thread " + label(thread.id(), thread.name()) + " is " + thread.state() + "; it began "
                + time(thread.ageMillis()) + " ago on " + thread.origin() + ".");
        if (thread.attempt() != null) {
            line("It is a submission, whose present attempt is thread " + thread.attempt() + ".");
        }
        if (thread.waitsFor() != null) {
            line("It is a submission, and has no thread now: " + thread.waitsFor());
        }
        if (thread.death() != null) {
            line("It was declared dead: " + thread.death());
        }
        if (thread.transactionRuns() > 0) {
            line("It is in a transaction"
                    + (thread.transactionRuns() == 1
                            ? "."
                            : ". This is run " + thread.transactionRuns()
                                    + "; the earlier ones were undone to end deadlocks."));
        }
        if (thread.stateMillis() != null) {
            boolean queues = thread.state().equals(ThreadState.BLOCKED.toString());
            line((queues ? "It has queued for " : "It has waited on ") + thread.object() + " for "
                    + time(thread.stateMillis()) + (queues ? ", behind thread " + thread.holder() + "." : "."));
        }
        for (StitchedStack.Step step : report.path().reversed()) {
            line("  on " + step.member()
                    + (step.missing() ? ", which gave no answer" : "")
                    + (step.object() == null ? "" : ", in " + step.object())
                    + (step.locked() ? " (locked)" : ""));
            step.lines().forEach(frame -> line("      at " + frame));
        }
        thread.holds().forEach(hold -> line("Holds " + hold.object() + " on " + hold.member() + "."));
        if (report.moving()) {
            line("The thread moved while the nodes answered, so this is only the start of its path.");
        }
        if (report.attempt() != null) {
            line("It is a retry, and waits for its present attempt:");
            line("");
            print(report.attempt());
        }
    }
}
