package dev.weft.objects;

import dev.weft.objects.barrier.KeptCopies;
import dev.weft.objects.barrier.PartType;
import dev.weft.objects.shared.CurrentThreads;
import dev.weft.objects.shared.Identity;
import dev.weft.thread.state.Frame;
import dev.weft.values.bytecode.ReusedValues;
import dev.weft.values.object.Reachable;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import dev.weft.values.registry.CapturedCopies;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;

/**
 * Decides which of a copied callback's objects stand for originals, so that {@link KeptCopies} guards them. All that it has captured
 * does. An inner object's declared and inherited fields hold its own data, but for the parts of the object that has sent it,
 * and for what its maker goes on to use ({@link ReusedValues}).
 */
final class KeptCallbacks implements CapturedCopies {
    @Override
    public Collection<Object> copiesToList(Object callback, boolean isState) {
        List<Object> copies = new ArrayList<>(isState ? KeptCopies.savedWith(callback) : copiesToSend(callback));
        // An iterator is guarded only if it is listed twice. Values of 0.5.0 list each iterator once, a callback's own
        // too.
        copies.addAll(copies.stream().filter(Iterator.class::isInstance).toList());
        return copies;
    }

    private List<Object> copiesToSend(Object callback) {
        boolean isInnerListener = CallbackTypes.isInnerListener(callback.getClass());
        List<Object> copies = new ArrayList<>(isInnerListener ? KeptCopies.heldBy(callback) : List.of());
        // These stand for originals only if they are parts of the sender.
        List<Object> data = KeptCopies.reachedFrom(capturedBy(callback), _ -> true);
        data.removeIf(one -> !(one instanceof Iterator));
        data.stream().filter(KeptCopies::needsGuarding).forEach(copies::add);
        if (isInnerListener) {
            KeptCopies.reachedFrom(reusedIn(callback), _ -> true).stream()
                    .filter(KeptCopies::needsGuarding)
                    .forEach(copies::add);
            data.addAll(KeptCopies.reachedFrom(values(callback, false), one -> !(one instanceof Semaphore)));
            if (KeptCopies.needsGuarding(callback)) {
                data.add(callback);
            }
        }
        Frame frame = CurrentThreads.frame();
        Object sender = frame == null ? null : frame.maybeBody();
        if (sender != null && !data.stream().allMatch(PartType::isFixed)) {
            copies.addAll(PartPaths.exactPartsAmong(sender, data));
        }
        return copies;
    }

    /** The objects in the listener's own fields that its maker goes on to use. A new list around them is the listener's. */
    private static List<Object> reusedIn(Object listener) {
        List<Object> reused = new ArrayList<>();
        for (ReusedValues.Reuse reuse : ReusedValues.of(listener.getClass())) {
            Object value = reuse.field().get(listener);
            if (value != null && reuse.isWhole()) {
                reused.add(value);
            } else if (value != null) {
                KeptCopies.reachedFrom(List.of(value), part -> part != listener).stream()
                        .filter(part -> part != value && reuse.mayHaveGoneIn(part))
                        .forEach(reused::add);
            }
        }
        return reused;
    }

    @Override
    public List<Object> capturedBy(Object callback) {
        return values(callback, true);
    }

    /** The objects in the callback's captured variables, or those in its other fields. */
    private static List<Object> values(Object callback, boolean captured) {
        List<Object> values = new ArrayList<>();
        for (FieldSlot slot : Fields.references(callback.getClass())) {
            boolean isWanted = captured
                    == (slot.field().isSynthetic() || callback.getClass().isHidden());
            Object value = isWanted ? slot.get(callback) : null;
            if (value != null) {
                values.add(value);
            }
        }
        return values;
    }

    @Override
    public boolean wasMadeElsewhere(Object callback, Object body) {
        Identity maker = Identity.of(CallbackTypes.maybeMaker(callback));
        Identity keeper = Identity.of(body);
        return !CallbackTypes.mayBeMadeBy(callback.getClass(), body)
                || (maker != null && keeper != null && !maker.ref.equals(keeper.ref));
    }

    @Override
    public Predicate<Object> keptCopies(List<Object> lentCallbacks) {
        return KeptCopies.lentForKept(lentCallbacks);
    }

    @Override
    public void copied(Object callback, List<Object> roots, Predicate<Object> isCopy, Predicate<Object> isListedTwice) {
        KeptCopies.mark(callback, roots, isCopy, isListedTwice);
    }

    @Override
    public void allCopied(List<Object> callbacks, List<?> graphRoots) {
        // A walk stops at a shared object, and a state's root is one.
        KeptCopies.markExclusive(
                callbacks,
                graphRoots.stream()
                        .map(root -> Identity.of(root) != null ? Reachable.linksOf(root) : root)
                        .toList());
    }
}
