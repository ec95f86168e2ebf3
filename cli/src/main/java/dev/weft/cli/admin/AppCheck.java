package dev.weft.cli.admin;

import dev.weft.RefusedError;
import dev.weft.cli.common.Console;
import dev.weft.config.ClusterConfig;
import dev.weft.local.UserError;
import dev.weft.model.Ref;
import dev.weft.model.SavedState;
import dev.weft.objects.ObjectSpace;
import dev.weft.thread.api.Application;
import dev.weft.thread.api.Threads;
import dev.weft.thread.resident.StoredKeys;
import dev.weft.weave.AppCode;
import dev.weft.weave.AppLoader;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds out, changing nothing, whether a new application can take over every saved object from the running one. */
final class AppCheck {
    private final Quarantine quarantine = new Quarantine();
    private long objects;
    private long untried;
    private @Nullable Ref firstUntried;

    private AppCheck() {}

    /**
     * Returns the lines of its report. During a roll-out shards move both ways, so the running code must also read what
     * the new code saves.
     */
    static List<String> run(ClusterConfig config, AppCode next, List<AppCode> running) throws InterruptedException {
        List<String> refusals = ((AppLoader) next.loader()).strayHooks();
        if (!refusals.isEmpty()) {
            throw new UserError("nothing was changed, because " + String.join("\n", refusals));
        }
        MigrationWatch.requireFinished(config);
        try (Tool tool = Tool.join(config, "check-app")) {
            return Tool.retrying(() -> new AppCheck().checkAll(tool, next, running));
        }
    }

    private List<String> checkAll(Tool tool, AppCode next, List<AppCode> running) {
        Threads threads = quarantine.around(tool.threads());
        try (ObjectSpace after = new ObjectSpace(next.loader(), threads, "check-app")) {
            after.install();
            List<RunningVersion> before = running.stream()
                    .map(code -> new RunningVersion(code, threads))
                    .toList();
            before.forEach(old -> old.requireSameEquality((AppLoader) next.loader()));
            tool.states().export(object -> {
                if (StoredKeys.isObject(object.ref())) {
                    count(object, after.application(), before);
                }
            });
        }
        return untried == 0
                ? List.of("The new code can take over all " + Console.count(objects, "object") + ".")
                : List.of(
                        "The new code can take over " + (objects - untried) + " of " + Console.count(objects, "object")
                                + ".",
                        "The other " + untried + ", such as " + firstUntried
                                + ", could not be tried to the end: loading them"
                                + " uses other shared objects, which a check must not do. Their nodes check them as they load them.");
    }

    private void count(SavedState object, Application after, List<RunningVersion> before) {
        UserError unfit = null;
        try {
            check(object, after, before);
        } catch (UserError e) {
            unfit = e;
        }
        objects++;
        if (quarantine.takeRefusal()) {
            firstUntried = untried++ == 0 ? object.ref() : firstUntried;
        } else if (unfit != null) {
            throw unfit;
        }
    }

    private static void check(SavedState object, Application after, List<RunningVersion> before) {
        Ref ref = object.ref();
        Object body = takingOver(ref, () -> after.lifecycle().load(ref, object.state(), _ -> {}));
        before.forEach(old -> old.requireSameKeys(object, body));
        byte[] resaved = takingOver(ref, () -> after.encoding().save(body));
        if (!Arrays.equals(resaved, object.state())) {
            before.forEach(old -> old.requireReadable(ref, resaved));
        }
    }

    private static <T> T takingOver(Ref ref, Supplier<T> step) {
        try {
            return step.get();
        } catch (RefusedError | RuntimeException | LinkageError e) {
            throw new UserError("nothing was changed, because the new code cannot take over " + ref + ": " + why(e), e);
        }
    }

    static String why(Throwable e) {
        return e instanceof RefusedError ? String.valueOf(e.getMessage()) : e.toString();
    }
}
