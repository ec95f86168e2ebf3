package dev.weft.cli.admin;

import dev.weft.weave.AppCode;
import dev.weft.weave.AppLoader;
import dev.weft.weave.analysis.ContestedFields;
import dev.weft.weave.analysis.WritingTasks;
import java.util.List;

/** Warns of the code in an application by which a failed hold may leave writes behind. A warning fails no command. */
final class HoldWarnings {
    private HoldWarnings() {}

    static void print(AppCode code) {
        AppLoader loader = (AppLoader) code.loader();
        printFields(loader.contestedFields());
        printTasks(loader.writingTasks());
    }

    private static void printFields(List<ContestedFields.Finding> findings) {
        for (ContestedFields.Finding finding : findings) {
            System.out.println("warning: " + finding.field() + " is changed under the monitor by "
                    + finding.withMonitor() + ", and without it by " + finding.withoutMonitor() + ".");
        }
        if (!findings.isEmpty()) {
            System.out.println(
                    "Such a call may save a holder's unreleased writes, which then stay if the holder fails."
                            + " Where a hold must be all or nothing, make the method synchronized or give it a field of its own.");
        }
    }

    private static void printTasks(List<WritingTasks.Finding> findings) {
        for (WritingTasks.Finding finding : findings) {
            System.out.println("warning: " + finding.method() + " holds a monitor, and starts a task that "
                    + finding.evidence() + ".");
        }
        if (!findings.isEmpty()) {
            System.out.println(
                    "A task writes without the monitor, so its changes stay if the hold is undone. If it changes"
                            + " a field that the holder has changed, the holder's writes so far stay too. Where a hold must be all or"
                            + " nothing, have the tasks return results that the holder stores, or use a parallel stream.");
        }
    }
}
