package dev.weft.objects;

import dev.weft.objects.shared.Immutables;
import dev.weft.thread.api.Moving.Unmovable;
import dev.weft.thread.state.Frame;
import dev.weft.values.Values;
import dev.weft.values.graph.Sequels;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.Fields;
import dev.weft.wire.Out;
import java.lang.reflect.Modifier;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the frames of one object whose variables could not be copied by themselves, since they lead into its state or to another frame's. Waiters
 * can move all the same, with their values in one graph with the state. A frame that is in a call goes on too late for that.
 */
final class Aliases {
    /** A copy would lack those. */
    private static final ClassValue<Boolean> HAS_TRANSIENTS = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            return Fields.of(type).stream()
                    .anyMatch(field ->
                            Modifier.isTransient(field.getModifiers()) && !Classes.isJdk(field.getDeclaringClass()));
        }
    };

    private final Values values;
    private final Object body;
    private final Predicate<Frame> waits;
    private final Set<Object> parts = Collections.newSetFromMap(new IdentityHashMap<>());
    private final IdentityHashMap<Object, Frame> finders = new IdentityHashMap<>();
    private final Set<Frame> sharing = new HashSet<>();
    private Sequels.@Nullable State state;

    Aliases(Values values, Object body, Predicate<Frame> waits) {
        this.values = values;
        this.body = body;
        this.waits = waits;
    }

    /** It is written when it is first needed, which for most objects is never. */
    Sequels.State state() {
        if (state == null) {
            state = values.sequels().stateOf(body);
        }
        return state;
    }

    boolean shares(Frame frame) {
        return sharing.contains(frame);
    }

    void add(Frame frame, @Nullable Object[] variables, String what) throws Unmovable {
        if (Stream.of(variables).allMatch(value -> value == null || Immutables.isAtom(value))) {
            return;
        }
        if (parts.isEmpty()) {
            parts.addAll(state().objects());
        }
        @Nullable Object[] own = variables.clone();
        for (int i = 0; i < own.length; i++) {
            if (own[i] != null && parts.contains(own[i])) {
                meet(frame, own[i], null);
                own[i] = null; // thousands of waiters may all have one large part
            }
        }
        if (!values.writeArguments(new Out(), own, what).isEmpty()) {
            throw new Unmovable(frame, "it has a lambda or an inner object in a variable");
        }
        for (Object object : values.sequels().objectsIn(own, what)) {
            Frame other = finders.putIfAbsent(object, frame);
            if (parts.contains(object)) {
                meet(frame, object, null);
            } else if (HAS_TRANSIENTS.get(object.getClass())) {
                throw new Unmovable(
                        frame, "a variable has a " + object.getClass().getName() + ", with transient fields");
            } else if (other != null && !isAsGoodAsItsCopy(object)) {
                meet(frame, object, other);
            }
        }
    }

    private boolean isAsGoodAsItsCopy(Object object) {
        return Lookalikes.isAsGoodAsItsCopy(object, body.getClass(), values);
    }

    /** @param other the frame that has the object too, or null for the state */
    private void meet(Frame frame, Object object, @Nullable Frame other) throws Unmovable {
        for (Frame one : other == null ? Set.of(frame) : Set.of(frame, other)) {
            if (waits.test(one)) {
                sharing.add(one);
            } else if (!isAsGoodAsItsCopy(object)) {
                throw new Unmovable(
                        one,
                        "it calls another object while a variable has a "
                                + object.getClass().getName()
                                + (other == null ? " that is also in the state" : " that another thread has too"));
            }
        }
    }
}
