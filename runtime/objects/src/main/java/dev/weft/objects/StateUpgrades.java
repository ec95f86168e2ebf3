package dev.weft.objects;

import dev.weft.RefusedError;
import dev.weft.ThreadFailedError;
import dev.weft.model.Ref;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.Operation;
import dev.weft.thread.api.StateUpgrader;
import dev.weft.values.ValueCodec;
import dev.weft.values.Values;
import dev.weft.values.codec.DeferredOrders;
import dev.weft.values.codec.KeyUse;
import dev.weft.values.format.Tag;
import dev.weft.values.graph.IdleBody;
import dev.weft.values.object.EvolvedCodec;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Saves an earlier release's state anew, by way of a scratch copy. That runs no constructor and no hook, and neither loads nor makes
 * any object: its keys are only {@linkplain KeyUse#PROBE probed}. A collection whose keys do not all answer is saved without their
 * hashes, or with its order unchecked, so its next load asks them.
 */
final class StateUpgrades implements StateUpgrader {
    private static final ScopedValue<Attempt> ATTEMPT = ScopedValue.newInstance();

    private static final class Attempt {
        /** Kept, since a load goes on after an initialiser has thrown. */
        @Nullable
        RefusedError refusedCall;

        /** Ends the sentence that refuses a call. */
        final String causeAndFix;

        Attempt(String causeAndFix) {
            this.causeAndFix = causeAndFix;
        }
    }

    private final ClassLoader loader;
    private final Catalog catalog;
    private final Values values;
    private final String digest;
    private final Set<String> storedNames;

    /** The codec for {@link EvolvedCodec#keepingFields}, made when it is first needed. */
    private volatile @Nullable Values keeping;

    StateUpgrades(ClassLoader loader, Catalog catalog, Values values, String digest, Set<String> storedNames) {
        this.loader = loader;
        this.catalog = catalog;
        this.values = values;
        this.digest = digest;
        this.storedNames = storedNames;
    }

    /** Comes before each call on a shared object. */
    static void calling(Operation operation) {
        if (ATTEMPT.isBound()) {
            Attempt attempt = ATTEMPT.get();
            if (KeyUse.current() == KeyUse.NONE) {
                attempt.refusedCall =
                        new RefusedError("loading it calls " + operation + ", which " + attempt.causeAndFix);
                throw attempt.refusedCall;
            }
        }
    }

    /** Runs the load of another scratch copy under the same rules. */
    static void loadWithProbesOnly(String causeAndFix, Runnable load) {
        Attempt attempt = new Attempt(causeAndFix);
        ScopedValue.where(ATTEMPT, attempt).run(load);
        if (attempt.refusedCall != null) {
            throw attempt.refusedCall;
        }
    }

    /** Whether this thread is saving a state anew, or loading under the same rules. */
    static boolean isUnderWay() {
        return ATTEMPT.isBound();
    }

    @Override
    public int format() {
        return Tag.VERSION;
    }

    @Override
    public String digest() {
        return digest;
    }

    @Override
    public boolean hasClassOf(Ref ref) {
        return storedNames.contains(ref.type());
    }

    @Override
    public byte[] upgrade(Ref ref, byte[] state, boolean mayDropFields) {
        Attempt attempt = new Attempt(
                "a migration does not do. Call a method that changes the object, which saves it in the new format.");
        try {
            byte[] upgraded = ScopedValue.where(ATTEMPT, attempt).call(() -> resave(ref, state, mayDropFields));
            if (attempt.refusedCall == null) {
                return upgraded;
            }
        } catch (ThreadFailedError e) {
            throw e;
        } catch (RuntimeException | Error e) {
            if (attempt.refusedCall == null) {
                throw e instanceof RefusedError refusal ? refusal : new RefusedError("loading or saving it threw " + e);
            }
        }
        throw attempt.refusedCall;
    }

    /** With the wrong version of the application, dropping fields would delete them in every object before anybody noticed. */
    private byte[] resave(Ref ref, byte[] state, boolean mayDropFields) {
        if (mayDropFields) {
            return save(values, load(values, ref, state));
        }
        Object[] copy = new Object[1];
        try {
            EvolvedCodec.keepingFields(() -> copy[0] = load(keeping(), ref, state));
        } catch (RefusedError e) {
            var _ = load(values, ref, state); // throws too, unless a dropped field is all that is wrong
            throw new RefusedError(e.getMessage() + " If that is meant, run `weft migrate --accept-app`.");
        }
        return save(keeping(), copy[0]);
    }

    private Object load(Values codec, Ref ref, byte[] state) {
        Identity identity = new Identity(catalog.typeOf(ref), ref);
        Object copy = identity.type.blank(identity);
        identity.bind(copy);
        identity.markScratch();
        DeferredOrders unchecked = new DeferredOrders(false, identity.type.callbacks.hasOnLoad());
        IdleBody.during(copy, () -> catalog.loading(copy, () -> unchecked.collect(() -> codec.load(copy, state))));
        return copy;
    }

    /** A save calls only to check keys. */
    private byte[] save(Values codec, Object copy) {
        return KeyUse.SEARCH.during(() -> catalog.filling(copy, () -> codec.save(copy)));
    }

    private Values keeping() {
        Values codec = keeping;
        if (codec == null) {
            codec = new ValueCodec(loader, catalog);
            keeping = codec;
        }
        return codec;
    }
}
