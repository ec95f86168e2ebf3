package dev.weft.objects;

import dev.weft.RefusedError;
import dev.weft.ThreadFailedError;
import dev.weft.model.Ref;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.Operation;
import dev.weft.thread.api.StateUpgrader;
import dev.weft.values.ValueCodec;
import dev.weft.values.Values;
import dev.weft.values.codec.KeyUse;
import dev.weft.values.format.Tag;
import dev.weft.values.graph.IdleBody;
import dev.weft.values.object.EvolvedCodec;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Saves an earlier release's state anew, by way of a scratch copy. That runs no constructor and no hook. It calls another shared
 * object only to hash or compare it as a key, since any other call may have an effect or make the object.
 */
final class StateUpgrades implements StateUpgrader {
    private static final ScopedValue<Attempt> ATTEMPT = ScopedValue.newInstance();

    private static final class Attempt {
        final Runnable beforeCall;

        /** Kept, since a load goes on after an initialiser has thrown. */
        @Nullable
        RefusedError refusedCall;

        Attempt(Runnable beforeCall) {
            this.beforeCall = beforeCall;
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
            if (KeyUse.current() == KeyUse.NONE && !Reads.isKeyMethod(operation.member())) {
                attempt.refusedCall = new RefusedError("loading it calls " + operation + ", which a migration does not"
                        + " do. Call a method that changes the object, which saves it in the new format.");
                throw attempt.refusedCall;
            }
            attempt.beforeCall.run();
        }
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
    public byte[] upgrade(Ref ref, byte[] state, boolean mayDropFields, Runnable beforeCall) {
        Attempt attempt = new Attempt(beforeCall);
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
        IdleBody.during(copy, () -> catalog.loading(copy, () -> codec.load(copy, state)));
        return copy;
    }

    private byte[] save(Values codec, Object copy) {
        return catalog.filling(copy, () -> codec.save(copy));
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
