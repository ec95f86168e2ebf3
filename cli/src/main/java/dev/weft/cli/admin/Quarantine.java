package dev.weft.cli.admin;

import dev.weft.model.Ref;
import dev.weft.model.UnansweredKeys;
import dev.weft.objects.NoCluster;
import dev.weft.objects.ObjectSpace;
import dev.weft.objects.shared.ScratchCopy;
import dev.weft.thread.SavedStates;
import dev.weft.thread.api.Invoking;
import dev.weft.thread.resident.StoredKeys;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Where versions of an application run while they are being checked: on scratch copies, and with no cluster. A shared key answers from its
 * saved state, by the code of the version that asks.
 */
final class Quarantine {
    /** The classes whose objects have been asked as keys. Only their states are kept in memory. */
    private final Set<String> keyClasses = new HashSet<>();

    private final Map<Ref, byte[]> keyStates = new HashMap<>();
    private int fetchedClasses;

    // Of the object that is being tried
    private final List<ScratchCopy> copies = new ArrayList<>();
    private @Nullable String unansweredKey;
    private @Nullable String absentKey;

    ObjectSpace spaceOf(ClassLoader loader) {
        AtomicReference<Invoking> own = new AtomicReference<>();
        ObjectSpace space = new ObjectSpace(
                loader,
                new NoCluster((key, request) -> answer(Objects.requireNonNull(own.get()), key, request)),
                "check-app");
        own.set(space.application().invoking());
        return space;
    }

    private byte[] answer(Invoking code, Ref key, byte[] request) {
        keyClasses.add(key.type());
        byte[] state = keyStates.get(key);
        byte[] reply = state == null ? null : code.peek(key, state, request, true);
        if (reply != null) {
            return reply;
        }
        IllegalStateException failure = state == null ? UnansweredKeys.absent(key) : UnansweredKeys.needsBody(key);
        if (state == null) {
            absentKey = failure.getMessage();
        } else {
            unansweredKey = failure.getMessage();
        }
        return code.failure(failure);
    }

    /** Whether a key has been asked whose class's states are not here. No verdict counts then. */
    boolean lacksKeys() {
        return fetchedClasses < keyClasses.size();
    }

    void fetchKeys(SavedStates states) {
        states.export(object -> {
            if (StoredKeys.isObject(object.ref())
                    && keyClasses.contains(object.ref().type())) {
                keyStates.put(object.ref(), object.state());
            }
        });
        fetchedClasses = keyClasses.size();
    }

    /** Makes that version the one that woven code works with, and loads the state with it. */
    ScratchCopy load(ObjectSpace version, Ref ref, byte[] state) {
        version.install();
        ScratchCopy copy = version.blankCopy(ref);
        copies.add(copy);
        version.load(copy, state);
        return copy;
    }

    /** Ends the trial of one object. Says what it needed that only a node has, or gives null. A load that succeeds needs no deleted key. */
    @Nullable
    String endTrial(boolean failed) {
        String key = unansweredKey == null && failed ? absentKey : unansweredKey;
        String lack = copies.stream()
                .map(ScratchCopy::refusal)
                .filter(Objects::nonNull)
                .map(Throwable::getMessage)
                .findFirst()
                .orElse(key == null ? null : "Its key " + key + ".");
        copies.forEach(ScratchCopy::close);
        copies.clear();
        unansweredKey = null;
        absentKey = null;
        return lack;
    }
}
