package dev.weft.objects;

import dev.weft.model.PatchedState;
import dev.weft.model.Replaced;
import dev.weft.objects.barrier.LostPlaces;
import dev.weft.objects.barrier.Parts;
import dev.weft.objects.shared.Caches;
import dev.weft.objects.shared.Identity;
import dev.weft.thread.api.Undoing;
import dev.weft.values.Values;
import dev.weft.values.patch.LargeState;

/** Puts a body back to a saved state. It runs on the object's owner. */
final class StateRestorer implements Undoing {
    private final Catalog catalog;
    private final Values values;

    StateRestorer(Catalog catalog, Values values) {
        this.catalog = catalog;
        this.values = values;
    }

    @Override
    public boolean hasCaches(Object body) {
        return Caches.anyIn(body);
    }

    @Override
    public boolean tryToUndoTouched(Object body, PatchedState stored, boolean mayChange) {
        Identity identity = Identity.require(body);
        LargeState large = identity.largeState();
        return large != null
                && identity.owner() == null
                && !identity.type.hasTransients()
                && large.tryToUndo(stored, mayChange);
    }

    private byte[] folded(Object body, byte[] stored) {
        return values.folded(body, stored, Identity.require(body).largeState());
    }

    @Override
    public Replaced restore(Object body, byte[] stored, long keep) {
        byte[] state = folded(body, stored);
        LargeState large = Identity.require(body).largeState();
        if (large != null) {
            large.forget();
        }
        LostPlaces.undoing(Identity.require(body), keep);
        Parts.undoing(Identity.require(body));
        Replaced replaced = catalog.filling(body, () -> values.restore(body, state, keep));
        Parts.undone(Identity.require(body));
        return replaced;
    }

    @Override
    public void outliving(Object body, byte[] state) {
        Parts.outliving(Identity.require(body), folded(body, state));
    }
}
