package dev.weft.cli.admin;

import dev.weft.RefusedError;
import dev.weft.cli.common.Console;
import dev.weft.config.ClusterConfig;
import dev.weft.local.UserError;
import dev.weft.model.Ref;
import dev.weft.model.SavedState;
import dev.weft.objects.ObjectSpace;
import dev.weft.objects.shared.ScratchCopy;
import dev.weft.thread.resident.StoredKeys;
import dev.weft.thread.submission.StoredLog;
import dev.weft.weave.AppCode;
import dev.weft.weave.AppLoader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** Finds out, changing nothing, whether a new application can take over every saved object and submission from the running one. */
final class AppCheck {
    private final Quarantine quarantine = new Quarantine();
    private long objects;
    private long untried;
    private String firstUntried = "";
    private long submissions;
    private List<String> untriedSubmissions = List.of();

    private AppCheck() {}

    /**
     * Returns the lines of its report. During a roll-out shards move both ways, so the running code must also read what
     * the new code saves.
     */
    static List<String> run(ClusterConfig config, AppCode next, List<AppCode> running, boolean acceptsUnchecked)
            throws InterruptedException {
        List<String> refusals = ((AppLoader) next.loader()).strayHooks();
        if (!refusals.isEmpty()) {
            throw new UserError("nothing was changed, because " + String.join("\n", refusals));
        }
        MigrationWatch.requireFinished(config);
        try (Tool tool = Tool.join(config, "check-app")) {
            return Tool.retrying(() -> new AppCheck()
                    .checkAll(tool, next, running)
                    .report(acceptsUnchecked || isUnchanged(next, running)));
        }
    }

    private static boolean isUnchanged(AppCode next, List<AppCode> running) {
        return !running.isEmpty()
                && running.stream().allMatch(old -> old.digest().equals(next.digest()));
    }

    private AppCheck checkAll(Tool tool, AppCode next, List<AppCode> running) {
        ObjectSpace after = quarantine.spaceOf(next.loader());
        try {
            List<RunningVersion> before = running.stream()
                    .map(code -> new RunningVersion(code, quarantine))
                    .toList();
            before.forEach(old -> old.requireSameEquality((AppLoader) next.loader()));
            SubmissionCheck plans;
            do {
                if (quarantine.lacksKeys()) {
                    quarantine.fetchKeys(tool.states());
                }
                objects = 0;
                untried = 0;
                plans = checkOnce(tool, after, before);
            } while (quarantine.lacksKeys());
            submissions = plans.count();
            untriedSubmissions = plans.finish();
        } finally {
            after.install(); // in place of whichever version ran last
            after.close();
        }
        return this;
    }

    private SubmissionCheck checkOnce(Tool tool, ObjectSpace after, List<RunningVersion> before) {
        SubmissionCheck plans = new SubmissionCheck(quarantine, after, before);
        tool.states().export(stored -> {
            StoredLog log = StoredLog.maybeOf(stored);
            if (log != null) {
                plans.add(log);
            } else if (StoredKeys.isObject(stored.ref())) {
                count(stored, after, before);
            }
        });
        return plans;
    }

    private List<String> report(boolean acceptsUnchecked) {
        List<String> lines = new ArrayList<>(report("object", objects, untried, firstUntried, acceptsUnchecked));
        if (submissions > 0) {
            String first = untriedSubmissions.isEmpty() ? "" : untriedSubmissions.getFirst();
            lines.addAll(report("submission", submissions, untriedSubmissions.size(), first, acceptsUnchecked));
        }
        return lines;
    }

    private static List<String> report(
            String noun, long all, long untried, String firstUntried, boolean acceptsUnchecked) {
        if (untried == 0) {
            return List.of("The new code can take over all " + Console.count(all, noun) + ".");
        }
        String gap = untried + " of " + Console.count(all, noun) + " could not be checked, such as " + firstUntried;
        if (!acceptsUnchecked) {
            throw new UserError("nothing was changed, because " + gap
                    + "\nMove that work from the initialiser to an @OnLoad method, and let keys hash and sort by saved fields."
                    + " Or pass --accept-unchecked, and leave it to the nodes to refuse what they cannot load.");
        }
        return List.of("The new code can take over " + Console.count(all - untried, noun) + ".", gap);
    }

    private void count(SavedState object, ObjectSpace after, List<RunningVersion> before) {
        UserError unfit = null;
        try {
            check(object, after, before);
        } catch (UserError e) {
            unfit = e;
        }
        objects++;
        String lack = quarantine.endTrial(unfit != null);
        if (lack != null) {
            firstUntried = untried++ == 0 ? object.ref() + ": " + lack : firstUntried;
        } else if (unfit != null) {
            throw unfit;
        }
    }

    private void check(SavedState object, ObjectSpace after, List<RunningVersion> before) {
        Ref ref = object.ref();
        ScratchCopy copy = takingOver(ref, () -> quarantine.load(after, ref, object.state()));
        before.forEach(old -> old.requireSameKeys(object, copy));
        after.install();
        byte[] resaved = takingOver(ref, () -> after.save(copy));
        if (!Arrays.equals(resaved, object.state())) {
            before.forEach(old -> old.requireReadable(ref, resaved));
        }
    }

    private static <T> T takingOver(Ref ref, Supplier<T> step) {
        try {
            return step.get();
        } catch (RefusedError | RuntimeException | LinkageError e) {
            throw new UserError(
                    "nothing was changed, because the new code cannot take over " + Console.plain(ref.toString()) + ": "
                            + why(e),
                    e);
        }
    }

    static String why(Throwable e) {
        return e instanceof RefusedError ? String.valueOf(e.getMessage()) : e.toString();
    }
}
