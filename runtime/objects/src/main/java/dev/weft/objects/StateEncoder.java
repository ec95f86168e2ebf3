package dev.weft.objects;

import dev.weft.inspect.Metric;
import dev.weft.model.Draft;
import dev.weft.model.PatchedState;
import dev.weft.model.StateDiff;
import dev.weft.objects.barrier.Parts;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.Immutables;
import dev.weft.thread.api.Encoding;
import dev.weft.values.Values;
import dev.weft.values.jdk.JdkTypes;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes a body's state, and tells what is in it. It runs on the object's owner. */
final class StateEncoder implements Encoding {
    private static final Logger LOG = LoggerFactory.getLogger(Bodies.class);

    /** The fields that {@link #savedWithHolder} has warned of, with their classes. */
    private final Set<String> warned = ConcurrentHashMap.newKeySet();

    private final Values values;
    private final LargeBodies large;

    StateEncoder(Values values) {
        this.values = values;
        large = new LargeBodies(values);
    }

    @Override
    public byte[] save(Object body) {
        Identity identity = Identity.require(body);
        long walk = Parts.saving(identity);
        byte[] state = large.maybeSave(identity, body);
        state = state != null ? state : values.save(body);
        Parts.encodedWhole(identity, walk);
        return state;
    }

    /** A body whose parts are claimed must claim the new ones, and no other thread may move them meanwhile. */
    @Override
    public @Nullable Draft maybeDraft(Object body, byte[] last, byte @Nullable [] room) {
        return Identity.require(body).owner() == null ? values.maybeDraft(body, last, room) : null;
    }

    @Override
    public @Nullable Draft maybePatch(Object body, PatchedState stored) {
        return large.maybePatch(Identity.require(body), stored);
    }

    @Override
    public void savedForGood(Object body) {
        Parts.savedWhole(Identity.require(body));
    }

    @Override
    public byte[] tentatively(Object body, byte @Nullable [] committed, Supplier<byte[]> save) {
        Identity identity = Identity.require(body);
        return committed == null
                ? save.get()
                : identity.keepingTableOf(values.folded(body, committed, identity.largeState()), save);
    }

    @Override
    public StateDiff compare(Object body, byte[] state) {
        Identity identity = Identity.require(body);
        return values.compare(body, values.folded(body, state, identity.largeState()), () -> Parts.saving(identity));
    }

    @Override
    public boolean wasPart(Object body, byte[] state, Object object) {
        return Identity.require(body).wasPart(state, object);
    }

    @Override
    public Predicate<Object> parts(Object body) {
        return Parts.partsNow(Identity.require(body))::contains;
    }

    @Override
    public boolean isConcurrent(Object object) {
        return JdkTypes.isConcurrent(object.getClass());
    }

    @Override
    public boolean isPlain(@Nullable Object value) {
        return value == null || Immutables.isAtom(value);
    }

    @Override
    public void savedWithHolder(Object body, long fields) {
        String names = values.fieldNames(body, fields);
        if (warned.add(names)) {
            LOG.warn(
                    "A call without the monitor changed {}, and so had the monitor's holder. {} was saved whole, so that"
                            + " holder's work so far stays even if it fails. If a hold must be all or nothing, change such"
                            + " fields only under the monitor. This is logged once; {} counts it.",
                    names,
                    Identity.require(body).ref,
                    Metric.UNRELEASED_SAVES.key());
        }
    }
}
