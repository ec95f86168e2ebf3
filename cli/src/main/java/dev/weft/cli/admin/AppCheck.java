package dev.weft.cli.admin;

import dev.weft.RefusedError;
import dev.weft.config.ClusterConfig;
import dev.weft.local.UserError;
import dev.weft.model.Ref;
import dev.weft.model.SavedState;
import dev.weft.objects.ObjectSpace;
import dev.weft.thread.api.Application;
import dev.weft.timers.WakeUpKey;
import dev.weft.weave.AppCode;
import dev.weft.weave.AppLoader;
import java.util.Arrays;
import java.util.List;

/** Finds out, changing nothing, whether a new application can take over every saved object from the running one. */
final class AppCheck {
    private AppCheck() {}

    /**
     * Returns how many objects were tried. During a roll-out shards move both ways, so the running code must also read
     * what the new code saves.
     */
    static long run(ClusterConfig config, AppCode next, List<AppCode> running) throws InterruptedException {
        List<String> refusals = ((AppLoader) next.loader()).strayHooks();
        if (!refusals.isEmpty()) {
            throw new UserError("nothing was changed, because " + String.join("\n", refusals));
        }
        try (Tool tool = Tool.join(config, "check-app", next.loader())) {
            Application after = application(next, tool);
            List<Application> before =
                    running.stream().map(code -> application(code, tool)).toList();
            return Tool.retrying(() -> {
                long[] objects = {0};
                tool.states().export(object -> {
                    if (!WakeUpKey.isOne(object.ref())) {
                        check(object, after, before);
                        objects[0]++;
                    }
                });
                return objects[0];
            });
        }
    }

    private static Application application(AppCode code, Tool tool) {
        return new ObjectSpace(code.loader(), tool.threads(), "check-app").application();
    }

    private static void check(SavedState object, Application after, List<Application> before) {
        Ref ref = object.ref();
        byte[] resaved;
        try {
            resaved = after.save(after.load(ref, object.state(), _ -> {}));
        } catch (RefusedError | RuntimeException | LinkageError e) {
            throw new UserError("nothing was changed, because the new code cannot take over " + ref + ": " + why(e), e);
        }
        if (Arrays.equals(resaved, object.state())) {
            return;
        }
        for (Application old : before) {
            try {
                old.load(ref, resaved, _ -> {});
            } catch (RefusedError | RuntimeException | LinkageError e) {
                throw new UserError(
                        "nothing was changed, because the running code could not read " + ref + " once the new code"
                                + " has saved it: " + why(e) + "\nStop the whole cluster and start it on the new code.",
                        e);
            }
        }
    }

    private static String why(Throwable e) {
        return e instanceof RefusedError ? String.valueOf(e.getMessage()) : e.toString();
    }
}
