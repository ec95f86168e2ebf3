package dev.weft.objects;

import dev.weft.model.Draft;
import dev.weft.model.PatchedState;
import dev.weft.objects.barrier.PatchReports;
import dev.weft.objects.shared.Identity;
import dev.weft.thread.jvm.HeapUse;
import dev.weft.values.Values;
import dev.weft.values.patch.LargeState;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides which bodies are saved by patches: those that are plain, and large. Each gets its {@link LargeState} at a whole save. */
final class LargeBodies {
    private static final Logger LOG = LoggerFactory.getLogger(LargeBodies.class);

    /** Shadows take about 100 bytes for each object, which is up to this many times the state. A whole save can do without them. */
    private static final int SHADOWS_PER_BYTE = 4;

    private final Values values;

    /** The classes in which a change has been found that was not reported. */
    private final Set<Class<?>> distrusted = ConcurrentHashMap.newKeySet();

    LargeBodies(Values values) {
        this.values = values;
    }

    /** Null if an ordinary save must follow. */
    byte @Nullable [] maybeSave(Identity identity, Object body) {
        long length = identity.lengthOfLastWhole();
        if (length < PatchedState.LEAST_BYTES
                || !isTrusted(identity)
                || !HeapUse.willHaveRoomFor(SHADOWS_PER_BYTE * length)) {
            identity.setLargeState(null);
            return null;
        }
        PatchReports.begin();
        LargeState large = identity.largeState();
        if (large == null) {
            large = values.newLargeState(body, part -> distrust(identity, part));
            identity.setLargeState(large);
        }
        return large.maybeSave();
    }

    /** The runtime itself may yet sort a collection whose order a load could not check. */
    private boolean isTrusted(Identity identity) {
        return identity.isPlainAndMade()
                && identity.deferredOrders() == null
                && !distrusted.contains(identity.type.type);
    }

    @Nullable
    Draft maybePatch(Identity identity, PatchedState stored) {
        LargeState large = identity.largeState();
        return large == null || !isTrusted(identity) ? null : large.maybePatch(stored);
    }

    private void distrust(Identity identity, Object part) {
        if (distrusted.add(identity.type.type)) {
            LOG.error(
                    "A {} in {} has changed in a way that Weft did not see, so earlier saves have lacked that change. It is saved now,"
                            + " and this node saves objects of that class whole from now on. Please report this as a bug.",
                    part.getClass().getName(),
                    identity.ref);
        }
    }
}
