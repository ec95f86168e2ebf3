package dev.weft.objects;

import dev.weft.values.bytecode.Listing;
import dev.weft.values.bytecode.LoadedFile;
import java.lang.StackWalker.StackFrame;
import java.lang.classfile.ClassModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LineNumber;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a running method has only an {@link IdleRest} left after the call that it is in. There is one of these for each class.
 *
 * <p>The class file is the compiler's, so the call is found by its line and its callee. Weaving moves calls, but keeps their order. So like
 * calls in one line are told apart by the order of the places at which they have been seen, and until then all that may be meant must agree.
 */
final class FinalSites {
    /** What is sure to follow a call. The last two count only with the first. */
    record Rest(boolean isIdle, boolean returnsNull, boolean isUnguarded) {
        static final Rest ANYTHING = new Rest(false, false, false);
        static final Rest NOTHING = new Rest(true, false, true);

        Rest or(Rest other) {
            return new Rest(isIdle && other.isIdle, returnsNull && other.returnsNull, isUnguarded && other.isUnguarded);
        }

        /** This one, and then that of the method's caller. */
        Rest then(Rest outer) {
            return new Rest(isIdle && outer.isIdle, outer.returnsNull, isUnguarded && outer.isUnguarded);
        }
    }

    private static final ClassValue<FinalSites> OF_CLASS = new ClassValue<>() {
        @Override
        protected FinalSites computeValue(Class<?> type) {
            return new FinalSites(type);
        }
    };

    /** @param at a line, or an index into the running code */
    private record Place(String method, int at, String callee) {}

    /** The calls of one callee in one line, in the order of the code. */
    private record LikeCalls(List<Rest> rests, NavigableSet<Integer> seenAt) {
        Rest restAt(int index) {
            if (rests.size() == 1) {
                return rests.getFirst();
            }
            // A place that is added between these two looks would leave the range too narrow, so they use one copy.
            List<Integer> seen = List.copyOf(seenAt);
            int rank = seen.indexOf(index);
            int unseen = rests.size() - seen.size();
            return unseen < 0
                    ? Rest.ANYTHING
                    : rests.subList(rank, rank + unseen + 1).stream()
                            .reduce(Rest::or)
                            .orElseThrow();
        }
    }

    private final @Nullable LoadedFile file;

    /** Null unless it is the code that runs. No call is final then. */
    private final @Nullable ClassModel model;

    private final Map<Place, LikeCalls> byLine = new ConcurrentHashMap<>();
    private final Map<Place, LikeCalls> byIndex = new ConcurrentHashMap<>();

    private FinalSites(Class<?> type) {
        file = LoadedFile.maybeOf(type);
        model = file == null ? null : file.maybeRead(type);
    }

    /** The method and its callee are each given by name and descriptor. */
    static Rest restOf(StackFrame frame, String method, String callee) {
        FinalSites sites = OF_CLASS.get(frame.getDeclaringClass());
        if (sites.file == null || sites.file.isReplaced()) {
            return Rest.ANYTHING;
        }
        Place place = new Place(method, frame.getByteCodeIndex(), callee);
        LikeCalls calls = sites.byIndex.get(place);
        if (calls == null) {
            Place line = new Place(method, frame.getLineNumber(), callee);
            LikeCalls found = sites.find(line, frame.getDeclaringClass().getClassLoader());
            calls = sites.byLine.computeIfAbsent(line, _ -> found);
            calls.seenAt.add(place.at);
            sites.byIndex.put(place, calls);
        }
        return calls.restAt(place.at);
    }

    private LikeCalls find(Place line, @Nullable ClassLoader loader) {
        List<Rest> rests = new ArrayList<>();
        for (MethodModel method : model == null ? List.<MethodModel>of() : model.methods()) {
            if (method.code().isEmpty() || !line.method.equals("" + method.methodName() + method.methodType())) {
                continue;
            }
            Listing listing = new Listing(method.code().orElseThrow());
            int number = -1;
            for (int i = 0; i < listing.size(); i++) {
                if (listing.at(i) instanceof LineNumber next) {
                    number = next.line();
                } else if (number == line.at
                        && listing.at(i) instanceof InvokeInstruction call
                        && line.callee.equals("" + call.name() + call.type())) {
                    rests.add(new Rest(
                            IdleRest.follows(method, listing, i, loader),
                            IdleRest.returnsNull(listing, i),
                            IdleRest.isUnguarded(listing, i)));
                }
            }
        }
        return new LikeCalls(List.copyOf(rests), new ConcurrentSkipListSet<>());
    }
}
