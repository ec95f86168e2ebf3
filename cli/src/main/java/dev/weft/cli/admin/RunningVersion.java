package dev.weft.cli.admin;

import dev.weft.RefusedError;
import dev.weft.local.UserError;
import dev.weft.model.Ref;
import dev.weft.model.SavedState;
import dev.weft.objects.ObjectSpace;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.ScratchCopy;
import dev.weft.thread.api.LogEntry;
import dev.weft.values.naming.FormerNames;
import dev.weft.values.object.EvolvedCodec;
import dev.weft.values.object.HiddenTables;
import dev.weft.weave.AppCode;
import dev.weft.weave.AppLoader;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a new application must fit, if it is to be rolled in beside one that runs. Each check throws UserError. */
final class RunningVersion {
    private final AppLoader loader;
    private final Quarantine quarantine;
    private final ObjectSpace loading;

    /** Only for {@link EvolvedCodec#keepingFields}. */
    private final ObjectSpace keepingFields;

    RunningVersion(AppCode code, Quarantine quarantine) {
        this.quarantine = quarantine;
        loader = (AppLoader) code.loader();
        loading = quarantine.spaceOf(loader);
        keepingFields = quarantine.spaceOf(loader);
    }

    /** A handle answers these by itself unless its own version of the class overrides them, so the versions would disagree. */
    void requireSameEquality(AppLoader next) {
        List<String> kept = next.storedNames();
        for (String name : loader.storedNames()) {
            for (Method method : Object.class.getMethods()) {
                if (method.getName().matches("equals|hashCode")
                        && kept.contains(name)
                        && overrides(next, name, method)
                        && !overrides(loader, name, method)) {
                    throw new UserError("nothing was changed, because the new code adds " + method.getName()
                            + " to the shared class " + name + ", which the running nodes and clients would go on"
                            + " answering by identity.\nStop the whole cluster and its clients, and start them on the"
                            + " new code.");
                }
            }
        }
    }

    /** The weaver gives every shared class both methods, as synthetic ones. */
    private static boolean overrides(AppLoader loader, String storedName, Method ofObject) {
        try {
            Method method = Class.forName(FormerNames.current(loader, storedName), false, loader)
                    .getMethod(ofObject.getName(), ofObject.getParameterTypes());
            return !method.isSynthetic() && !method.equals(ofObject);
        } catch (ReflectiveOperationException | LinkageError _) {
            return false; // the class cannot be used at all
        }
    }

    /** @param copy has just been loaded from that state by the new code */
    void requireSameKeys(SavedState object, ScratchCopy copy) {
        List<Object> after = objectsOf(copy.body(), object.state());
        if (after.stream().noneMatch(HiddenTables::isOne)) {
            return;
        }
        List<Object> before;
        try {
            before = objectsOf(
                    quarantine.load(loading, object.ref(), object.state()).body(), object.state());
        } catch (RefusedError | RuntimeException | LinkageError _) {
            return; // the new code may be what mends it
        }
        String lost = copy.<@Nullable String, RuntimeException>run(
                () -> HiddenTables.maybeLostKey(before, after, value -> Identity.of(value) != null));
        if (lost != null) {
            throw new UserError("nothing was changed, because in " + object.ref() + ", " + lost + ".");
        }
    }

    private static List<Object> objectsOf(Object body, byte[] state) {
        List<Object> objects = new ArrayList<>(
                Objects.requireNonNull(Identity.require(body).maybeTable(state)).objects());
        objects.set(0, body);
        return objects;
    }

    /** During a roll-out shards move both ways, so the running code must read what the new code saves. */
    void requireReadable(Ref ref, byte[] resaved) {
        requireReadable(ref.toString(), () -> quarantine.load(keepingFields, ref, resaved));
    }

    void requireReadable(String submission, LogEntry resaved) {
        keepingFields.install();
        requireReadable(
                "the submission " + submission,
                () -> keepingFields.application().tasks().resave(resaved));
    }

    private static void requireReadable(String what, Runnable load) {
        try {
            EvolvedCodec.keepingFields(load);
        } catch (RefusedError | RuntimeException | LinkageError e) {
            throw new UserError(
                    "nothing was changed, because the running code could not read " + what + " once the new code"
                            + " has saved it: " + AppCheck.why(e)
                            + "\nStop the whole cluster and start it on the new code.",
                    e);
        }
    }
}
