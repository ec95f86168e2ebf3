package dev.weft.sim.bank;

import dev.weft.RefusedError;
import dev.weft.model.Draft;
import dev.weft.model.Ref;
import dev.weft.model.Replaced;
import dev.weft.model.StateDiff;
import dev.weft.sim.cluster.Stack;
import dev.weft.thread.api.Application;
import dev.weft.thread.api.BriefCall;
import dev.weft.thread.api.Encoding;
import dev.weft.thread.api.Invoking;
import dev.weft.thread.api.Lifecycle;
import dev.weft.thread.api.Moving;
import dev.weft.thread.api.Tails;
import dev.weft.thread.api.Undoing;
import dev.weft.thread.api.Viewer;
import dev.weft.thread.base.Retention;
import dev.weft.thread.state.CallKind;
import dev.weft.thread.state.Frame;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Adds {@link Account}s to another application. A request is the number of some code that is to run in the account. */
final class BankApplication implements Invoking, Lifecycle, Encoding, Undoing {
    /** What a call does, on the process that has the account. */
    interface Code {
        void run(Stack stack, Frame frame, Account account);
    }

    /** What an account throws when it turns a call down. */
    static final class Declined extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    static final String TYPE = "Account";

    private static final byte[] REFUSED = {};
    private static final byte[] CANCELLED = {0};
    private static final byte[] DECLINED = {1};

    private final Application rest;
    private final Stack stack;
    private final List<Code> requests;

    BankApplication(Application rest, Stack stack, List<Code> requests) {
        this.rest = rest;
        this.stack = stack;
        this.requests = requests;
    }

    /** Returns the account as the code has left it. */
    static Account call(Stack from, Ref account, int request, CallKind kind, byte @Nullable [] result) {
        byte[] bytes = new Out().varint(request).toBytes();
        byte[] reply = kind == CallKind.ORDINARY
                ? from.threads.call(account, bytes)
                : from.threads.callLast(account, bytes, result, kind == CallKind.DECISIVE);
        if (Arrays.equals(reply, DECLINED)) {
            throw new Declined();
        }
        if (reply.length == 0) {
            throw new RefusedError("by " + account);
        }
        if (Arrays.equals(reply, CANCELLED)) {
            throw new CancellationException("at " + account);
        }
        return Account.read(reply);
    }

    private static boolean isAccount(Ref ref) {
        return ref.type().equals(TYPE);
    }

    @Override
    public Object construct(Frame frame) throws Throwable {
        return isAccount(frame.ref()) ? new Account() : rest.lifecycle().construct(frame);
    }

    @Override
    public Object load(Ref ref, byte[] state, Consumer<Object> bind) {
        return isAccount(ref) ? Account.read(state) : rest.lifecycle().load(ref, state, bind);
    }

    @Override
    public Moving moving() {
        return rest.invoking().moving();
    }

    @Override
    public Tails tails() {
        return rest.invoking().tails();
    }

    @Override
    public @Nullable Object maybeLoadAhead(Ref ref, byte[] state, Consumer<Object> bind) {
        return isAccount(ref) ? Account.read(state) : rest.lifecycle().maybeLoadAhead(ref, state, bind);
    }

    @Override
    public @Nullable Draft maybeDraft(Object body, byte[] last, byte @Nullable [] room) {
        if (!(body instanceof Account account)) {
            return rest.encoding().maybeDraft(body, last, room);
        }
        byte[] state = account.toBytes();
        return () -> state;
    }

    @Override
    public byte[] invoke(Frame frame, byte[] request) {
        if (!(frame.body() instanceof Account account)) {
            return rest.invoking().invoke(frame, request);
        }
        frame.hasRead = true;
        requests.get(new In(request).count()).run(stack, frame, account);
        return account.toBytes();
    }

    @Override
    public boolean isSynchronized(Ref ref, byte[] request) {
        return !isAccount(ref) && rest.invoking().isSynchronized(ref, request);
    }

    @Override
    public @Nullable BriefCall maybeBrief(Ref ref, byte[] request) {
        return isAccount(ref) ? null : rest.invoking().maybeBrief(ref, request);
    }

    @Override
    public Map<String, String> storedNames() {
        return Map.of(TYPE, TYPE);
    }

    /** In place of JSON, a line has the state in hexadecimal. */
    @Override
    public Viewer viewer(String type, byte[] request) {
        return (_, state) -> ("+" + HexFormat.of().formatHex(state)).getBytes(StandardCharsets.UTF_8);
    }

    @Override
    public boolean hasReturned(byte[] reply) {
        return reply.length > 1 && reply[0] == Account.FORMAT;
    }

    @Override
    public boolean hasThrown(byte[] reply) {
        return Arrays.equals(reply, DECLINED) || Arrays.equals(reply, CANCELLED);
    }

    @Override
    public byte[] failure(Throwable thrown) {
        if (thrown instanceof Declined) {
            return DECLINED;
        }
        if (thrown instanceof CancellationException && stack.threads.transaction() != null) {
            return CANCELLED;
        }
        return thrown instanceof RefusedError && stack.threads.transaction() != null
                ? REFUSED
                : rest.invoking().failure(thrown);
    }

    @Override
    public byte[] save(Object body) {
        return body instanceof Account account
                ? account.toBytes()
                : rest.encoding().save(body);
    }

    @Override
    public StateDiff compare(Object body, byte[] state) {
        if (!(body instanceof Account account)) {
            return rest.encoding().compare(body, state);
        }
        return new StateDiff() {
            @Override
            public long differing(long fields) {
                return LongStream.of(Account.BOOKINGS, Account.NOTES)
                        .filter(field -> !Arrays.equals(state, save(field & fields, Map.of())))
                        .sum();
            }

            @Override
            public byte[] save(long fields, Map<Integer, @Nullable Object> values) {
                return Account.read(state).take(account, fields).toBytes();
            }
        };
    }

    @Override
    public Replaced restore(Object body, byte[] state, long keep) {
        if (!(body instanceof Account account)) {
            return rest.undoing().restore(body, state, keep);
        }
        account.take(Account.read(state), ~keep);
        return Replaced.NOTHING;
    }

    @Override
    public boolean keepsPartsToItself(Object body) {
        return !(body instanceof Account) && rest.lifecycle().keepsPartsToItself(body);
    }

    @Override
    public Retention retention(Object body) {
        return Retention.NOT_AT_ALL;
    }
}
