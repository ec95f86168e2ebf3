package dev.weft.objects;

import dev.weft.RefusedError;
import dev.weft.ThreadFailedError;
import dev.weft.model.Ref;
import dev.weft.objects.shared.ScratchCopy;
import dev.weft.objects.shared.ScratchCopy.Purpose;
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
 * Saves an earlier release's state anew, by way of a {@link ScratchCopy}. That runs no constructor and no hook, and neither loads nor makes
 * any object: its keys are only {@linkplain KeyUse#PROBE probed}. A collection whose keys do not all answer is saved without their
 * hashes, or with its order unchecked, so its next load asks them.
 */
final class StateUpgrades implements StateUpgrader {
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
        try {
            return mayDropFields ? resave(values, ref, state) : resaveKeepingFields(ref, state);
        } catch (ThreadFailedError | RefusedError e) {
            throw e;
        } catch (Throwable e) {
            throw new RefusedError("loading or saving it threw " + e);
        }
    }

    /** With the wrong version of the application, dropping fields would delete them in every object before anybody noticed. */
    private byte[] resaveKeepingFields(Ref ref, byte[] state) {
        try (ScratchCopy copy = blank(ref)) {
            try {
                EvolvedCodec.keepingFields(() -> load(keeping(), copy, state));
            } catch (RefusedError e) {
                try (ScratchCopy other = blank(ref)) {
                    load(values, other, state); // throws too, unless a dropped field is all that is wrong
                }
                throw new RefusedError(e.getMessage() + " If that is meant, run `weft migrate --accept-app`.");
            }
            return catalog.save(copy, keeping());
        }
    }

    private byte[] resave(Values codec, Ref ref, byte[] state) {
        try (ScratchCopy copy = blank(ref)) {
            load(codec, copy, state);
            return catalog.save(copy, codec);
        }
    }

    private ScratchCopy blank(Ref ref) {
        return ScratchCopy.blank(catalog.typeOf(ref), ref, Purpose.MIGRATION);
    }

    private void load(Values codec, ScratchCopy copy, byte[] state) {
        IdleBody.during(copy.body(), () -> catalog.load(copy, codec, state));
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
