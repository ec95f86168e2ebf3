package dev.weft.objects.shared;

import dev.weft.thread.state.Attempt;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import dev.weft.values.codec.Entering;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.registry.TypeDescriptor;
import java.lang.reflect.Method;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks what enters the objects of one plain class, since the proof holds only for the methods and classes that it has
 * seen. A body that meets anything else stops being plain before that runs, and goes on as any other class's does.
 */
public final class Admission {
    private static final Logger log = LoggerFactory.getLogger(Admission.class);

    /** The descriptors come from other processes, so their number has no other bound. */
    private static final int MOST_ANSWERS = 1 << 14;

    private static final ClassValue<Admission> BY_CLASS = new ClassValue<>() {
        @Override
        protected Admission computeValue(Class<?> type) {
            return new Admission(type);
        }
    };

    static {
        Entering.setListener(Admission::entering);
    }

    private final Class<?> shared;
    private final Plainness proof;
    private final Map<Object, Boolean> answers = new ConcurrentHashMap<>();

    /** Some that have been admitted lately, which spares every call two look-ups. Threads race to fill it. */
    private final @Nullable Object[] admitted = new Object[64];

    private Admission(Class<?> shared) {
        this.shared = shared;
        proof = shared.getClassLoader() instanceof Plainness.Source source
                ? source.plainnessOf(shared)
                : Plainness.NONE;
    }

    /** Null unless the class is plain. The first call for a class may make its proof, so it must not have the loop's lock. */
    public static @Nullable Admission maybeOf(Class<?> shared) {
        Admission admission = BY_CLASS.get(shared);
        return admission.proof.isPlain() ? admission : null;
    }

    /** A request for this operation is about to run in the body. */
    public static void calling(Identity body, Operation operation, boolean borrows) {
        if (borrows) {
            body.endPlain();
        } else {
            check(body, operation);
        }
    }

    private static void entering(Object kind) {
        Attempt attempt = Attempt.current();
        if (attempt != null) {
            check(attempt.hasReturned() ? null : Identity.of(attempt.frame.maybeBody()), kind);
            return;
        }
        ThreadSegment segment = ThreadSegments.of(Thread.currentThread());
        if (segment == null) {
            return;
        }
        ResidentObject loading = segment.loadingHere();
        if (loading != null) {
            check(Identity.of(loading.body()), kind);
            check(Identity.of(segment.bodyAhead()), kind);
        }
        Frame frame = segment.frame();
        if (frame != null) {
            check(Constructions.identityIn(frame), kind);
        }
    }

    private static void check(@Nullable Identity body, Object kind) {
        Admission admission = body == null ? null : body.admission();
        if (body != null && admission != null && !admission.admits(kind)) {
            body.endPlain();
        }
    }

    private boolean admits(Object kind) {
        int place = System.identityHashCode(kind) & (admitted.length - 1);
        if (admitted[place] == kind) {
            return true;
        }
        boolean admits = answerFor(kind);
        admitted[place] = admits ? kind : null;
        return admits;
    }

    private boolean answerFor(Object kind) {
        Boolean known = answers.get(kind);
        if (known == null) {
            known = prove(kind);
            if (answers.size() > MOST_ANSWERS) {
                answers.clear();
            }
            if (answers.put(kind, known) == null && !known) {
                log.info("objects of {} are not plain once they have met {}", shared.getName(), describe(kind));
            }
        }
        return known;
    }

    private boolean prove(Object kind) {
        return switch (kind) {
            case Operation operation ->
                operation.member() instanceof Method method ? proof.admits(method) : !operation.writes();
            case TypeDescriptor type -> {
                TypeCodec codec = type.maybeCodec();
                Class<?> read = codec == null ? null : codec.maybeClassRead();
                yield read != null && proof.admits(read);
            }
            case Class<?> type -> proof.admits(type);
            default -> proof.admitsAccessOrder();
        };
    }

    private static String describe(Object kind) {
        return switch (kind) {
            case Operation operation -> "a call of " + operation.name + " from outside";
            case TypeDescriptor type -> "a value of " + type.opaque().layout().name();
            case Class<?> type -> "a value of " + type.getName();
            default -> "a map in order of use";
        };
    }
}
