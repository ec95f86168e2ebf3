package dev.weft.objects;

import dev.weft.RefusedError;
import dev.weft.objects.shared.Operation;
import dev.weft.thread.jvm.OutOfMemory;
import dev.weft.values.Values;
import dev.weft.values.codec.KeyUse;
import dev.weft.values.graph.Loan;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Scratch;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of requests and replies. A request is an operation's ID, perhaps a mark, then its arguments if it has any. A reply is a
 * kind, then a value if that kind has one. Both travel inside links, which carry the version.
 */
final class Messages {
    private static final byte NOTHING = 0;
    private static final byte RETURNED = 1;
    private static final byte THREW = 2;
    private static final byte NO_SUCH_OPERATION = 3;
    private static final byte RETURNED_LOAN = 4;
    private static final byte THREW_LOAN = 5;

    /** In place of an operation's ID: runs a method of an inner object. */
    static final long INNER = 0x1234_5678_9abc_def1L;

    /** Follows a request's ID if the call is made to hash or compare a key. No graph begins so. */
    private static final byte FOR_KEYS = 0;

    /** The same, for {@link KeyUse#PROBE}. */
    private static final byte PROBE = Byte.MAX_VALUE;

    private static final byte[] NOTHING_REPLY = {NOTHING};

    static final Object[] NO_ARGUMENTS = {};

    private final Values values;
    private final Scratch scratch = new Scratch();
    private final Traces traces = new Traces();

    Messages(Values values) {
        this.values = values;
    }

    byte[] request(Operation operation, @Nullable Object[] arguments) {
        return request(operation.id, operation, arguments);
    }

    Loan lend(Out out, long id, String what, @Nullable Object[] arguments, long lent) {
        out.i64(id);
        if (KeyUse.current() != KeyUse.NONE) {
            out.u8(KeyUse.current() == KeyUse.PROBE ? PROBE : FOR_KEYS);
        }
        for (int i = 0; i < arguments.length; i++) {
            arguments[i] = Borrowed.unwrap(arguments[i]);
        }
        return values.lend(out, arguments, lent, what);
    }

    Loan borrow(In request) {
        if (keyUse(request) != KeyUse.NONE) {
            request.skip(1);
        }
        Loan loan = values.borrow(request);
        return loan;
    }

    byte[] giveBack(Loan loan, @Nullable Object outcome, boolean threw, String what) {
        Out out = new Out().u8(threw ? THREW_LOAN : RETURNED_LOAN);
        if (threw) {
            traces.trim((Throwable) outcome);
        }
        loan.giveBack(out, Borrowed.unwrap(outcome), what);
        return out.toBytes();
    }

    static boolean givesBack(byte[] reply) {
        return reply[0] >= RETURNED_LOAN;
    }

    @Nullable
    Object takeBack(Loan loan, byte[] reply, @Nullable Operation operation) throws Throwable {
        Object outcome =
                loan.takeBack(new In(reply, 1, reply.length - 1), dev.weft.objects.hooks.BarrierHooks::changing);
        if (reply[0] == THREW_LOAN) {
            throw operation == null ? (Throwable) outcome : traces.stitch((Throwable) outcome, operation);
        }
        return outcome;
    }

    private byte[] request(long id, Operation operation, @Nullable Object[] arguments) {
        Out out = scratch.take().i64(id);
        if (KeyUse.current() != KeyUse.NONE) {
            out.u8(KeyUse.current() == KeyUse.PROBE ? PROBE : FOR_KEYS);
        }
        if (arguments.length > 0) {
            for (int i = 0; i < arguments.length; i++) {
                arguments[i] = Borrowed.unwrap(arguments[i]);
            }
            values.write(out, arguments, operation.argumentsName);
        }
        return scratch.finish(out);
    }

    /** Reads what follows the ID. */
    @Nullable
    Object[] arguments(In request) {
        if (keyUse(request) != KeyUse.NONE) {
            request.skip(1);
        }
        return request.remaining() == 0 ? NO_ARGUMENTS : values.read(request);
    }

    /** Looks at what follows the ID. */
    static KeyUse keyUse(In request) {
        return request.remaining() == 0
                ? KeyUse.NONE
                : switch (request.array()[request.position()]) {
                    case FOR_KEYS -> KeyUse.SEARCH;
                    case PROBE -> KeyUse.PROBE;
                    default -> KeyUse.NONE;
                };
    }

    /** A request that is no operation's may have any byte after its ID. */
    static boolean mayBeProbe(byte[] request) {
        return request.length > Long.BYTES && request[Long.BYTES] == PROBE;
    }

    byte[] returned(@Nullable Object value, String what) {
        return value == null ? NOTHING_REPLY : reply(RETURNED, Objects.requireNonNull(Borrowed.unwrap(value)), what);
    }

    byte[] threw(Throwable thrown) {
        return threw(thrown, () -> {});
    }

    /** If the throwable cannot travel, the action runs, and a refusal that describes it goes instead. */
    byte[] threw(Throwable thrown, Runnable ifRefused) {
        OutOfMemory.inApplication(thrown);
        traces.trim(thrown);
        String what = "the exception " + thrown.getClass().getName();
        try {
            return reply(THREW, thrown, what);
        } catch (RefusedError refused) {
            ifRefused.run();
            RefusedError instead = new RefusedError(refused.getMessage() + " It was: " + thrown);
            instead.setStackTrace(thrown.getStackTrace());
            return reply(THREW, instead, what);
        }
    }

    static byte[] noSuchOperation() {
        return new byte[] {NO_SUCH_OPERATION};
    }

    private byte[] reply(byte kind, Object value, String what) {
        Out out = scratch.take().u8(kind);
        values.write(out, new Object[] {value}, what);
        return scratch.finish(out);
    }

    static boolean isThrown(byte[] reply) {
        return reply[0] == THREW;
    }

    static boolean isNoSuchOperation(byte[] reply) {
        return reply[0] == NO_SUCH_OPERATION;
    }

    /** What was returned or thrown. */
    @Nullable
    Object value(byte[] reply) {
        return reply[0] == NOTHING ? null : valueAndParts(reply)[0];
    }

    /** The value, and then the parts in it if the reply names any. */
    @Nullable
    Object[] valueAndParts(byte[] reply) {
        return reply[0] == NOTHING ? new Object[1] : values.read(new In(reply, 1, reply.length - 1));
    }

    /** What the calling thread's operation threw, with the caller's frame in its trace. */
    Throwable thrownBy(Operation operation, byte[] reply) {
        return traces.stitch(thrown(reply), operation);
    }

    Throwable thrown(byte[] reply) {
        return (Throwable) Objects.requireNonNull(value(reply));
    }
}
