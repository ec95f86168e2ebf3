package dev.weft.values.patch;

import dev.weft.values.codec.TypeCodec;
import dev.weft.values.graph.GraphCodec;
import dev.weft.values.graph.GraphNumbering;
import dev.weft.values.graph.PartWriter;
import dev.weft.values.identity.IdentityHashes;
import dev.weft.values.registry.CodecRegistry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Shadow} of each object in one stored state, and what has been reported of them since. Each report comes before its change.
 * Only the monitor's holder, or the object's saver, may use it, but for {@link #changedByAnother}.
 */
public final class Shadows {
    final GraphCodec graphs;
    final CodecRegistry codecs;

    /** By number. */
    final List<Shadow> all = new ArrayList<>();

    final KeySums sums;
    final MovingKeys keys = new MovingKeys(this);
    final Recency recency = new Recency(this);
    private final ListedMaps listed = new ListedMaps();
    private final Reporting reporting;

    /** It may have more than {@link #all}: the objects and types of a patch that is not adopted. */
    private final GraphNumbering numbering;

    private int typeCount;

    /** The sets, by the maps inside them. */
    private final IdentityHashMap<Object, Shadow> byInnerMap = new IdentityHashMap<>();

    /** Those that can change with no report, such as the body. */
    private final List<Shadow> unreported = new ArrayList<>();

    private final List<Shadow> touched = new ArrayList<>();

    /** The last patch, while nothing has been reported since; and one that is stored, but is yet to be taken over. */
    private @Nullable PatchWriter prepared;

    private @Nullable PatchWriter adopted;

    /** What a key's methods store while a save calls them is a cache. */
    private boolean isLooking;

    private int patches;

    /** Whether something may have changed that no report names. */
    private volatile boolean isLost;

    Shadows(GraphCodec graphs, CodecRegistry codecs, GraphNumbering numbering, List<Shadow> written) {
        this.graphs = graphs;
        this.codecs = codecs;
        this.numbering = numbering;
        reporting = new Reporting(written.getFirst().value.getClass().getClassLoader());
        sums = new KeySums(this, written.getFirst().codec);
        typeCount = numbering.typeCount();
        numbering.forgetSince(written.size(), typeCount);
        all.addAll(written);
        written.forEach(recency::written);
        recency.adopt();
        added(written);
    }

    // Reports

    /** Before a store into one of the object's fields, or into any of an array's elements. */
    public void changingField(Object target) {
        Shadow shadow = maybeTouch(target);
        if (shadow != null && shadow.collectionCodec() != null) {
            var _ = placesOf(shadow); // a subclass's own fields are looked at with any of those
        } else if (shadow != null) {
            shadow.isWhole = true;
        }
    }

    /** Before a call that may change the target, which is its receiver or lies behind that. */
    public void changing(Object target, Change.Call call) {
        Shadow shadow = maybeTouch(target);
        if (shadow == null) {
            return;
        }
        Places places = call.change() == Change.UNKNOWN && call.receiver() == target ? null : placesOf(shadow);
        shadow.isWhole |= places == null || !places.note(call);
    }

    /** Before the array's elements in that range are changed. */
    public void changingElements(Object array, int from, int to) {
        Shadow shadow = maybeTouch(array);
        Places places = shadow == null ? null : placesOf(shadow);
        if (places != null) {
            places.noteRange(from, to);
        }
    }

    /** Before a loop that stores into the array, and in which no save can come. It must give each index to the result, if there is one. */
    public @Nullable IntConsumer changingInLoop(Object array) {
        Shadow shadow = maybeTouch(array);
        return shadow == null ? null : placesOf(shadow);
    }

    /** The map's entries are about to be listed. Most do not lead back to their map. */
    public void listingEntries(Object map) {
        catchUp();
        listed.add(map);
    }

    /** Before a call on a view that leads to no collection. */
    public void changingUnattached(Change.Call call) {
        Object map = listed.maybeWith(call.receiver());
        if (map != null && call.change() == Change.ENTRY) {
            changing(map, call);
        } else {
            lose();
        }
    }

    /** Anything may change. */
    public void lose() {
        isLost = true;
    }

    /** A thread that is not the holder is about to change the target. The proof says that this is no part, but nothing rests on that. */
    public void changedByAnother(Object target) {
        try {
            if (IdentityHashes.mayHaveOne(target) && (numbering.find(target) >= 0 || byInnerMap.containsKey(target))) {
                lose();
            }
        } catch (IndexOutOfBoundsException _) {
            lose(); // the holder was adding to those tables
        }
    }

    /** A report counts only while this stays the same. */
    public int patches() {
        return patches;
    }

    /** Null if the object is not in the stored state, cannot change, or is to be looked at whole anyway. */
    private @Nullable Shadow maybeTouch(Object target) {
        if (isLooking) {
            return null;
        }
        catchUp();
        prepared = null;
        if (isLost || !IdentityHashes.mayHaveOne(target)) {
            return null;
        }
        int number = numbering.find(target);
        Shadow shadow = number < 0 ? byInnerMap.get(target) : number < all.size() ? all.get(number) : null;
        if (shadow == null || shadow.isWhole || shadow.codec.is(TypeCodec.IMMUTABLE)) {
            return null;
        }
        touch(shadow);
        return shadow;
    }

    void touch(Shadow shadow) {
        if (!shadow.isTouched) {
            shadow.isTouched = true;
            touched.add(shadow);
            keys.changing(shadow);
            if (shadow.value instanceof Throwable) {
                touchInner(shadow); // any later report of one that is looked at whole is passed over
            }
        }
    }

    void touchWhole(Shadow shadow) {
        touch(shadow);
        shadow.isWhole = true;
    }

    /** The JDK's own code changes what its objects hold for themselves. */
    private void touchInner(Shadow shadow) {
        for (Object part : shadow.parts) {
            Shadow inner = maybeOfPart(part);
            if (inner != null && !inner.codec.is(TypeCodec.IMMUTABLE) && Reporting.mayBeInner(inner.value)) {
                touchWhole(inner);
            }
        }
    }

    /** Null, and the object is to be looked at whole, if it has none. */
    private @Nullable Places placesOf(Shadow shadow) {
        if (shadow.places == null && shadow.isPrimitiveArray()) {
            shadow.places = Blocks.maybeOf(shadow);
        } else if (shadow.places == null) {
            shadow.setParts(shadow.parts, Rows.maybeOf(shadow, shadow.parts, codecs));
        }
        shadow.isWhole |= shadow.places == null;
        return shadow.places;
    }

    @Nullable
    Shadow maybeOfPart(@Nullable Object part) {
        boolean mayHave = part != null && !(part instanceof String) && IdentityHashes.mayHaveOne(part);
        int number = mayHave && part != null ? numbering.find(part) : -1;
        return number >= 0 && number < all.size() ? all.get(number) : null;
    }

    // Patches

    /** Looks at all that was reported. It throws if only a whole save will do. */
    PatchWriter prepare() {
        catchUp();
        prepared = null;
        patches++;
        if (isLost) {
            throw new PatchWriter.NeedsWholeSave();
        }
        touchUnreported();
        keys.beginPatch();
        isLooking = true;
        try {
            PatchWriter patch = new PatchWriter(this);
            touched.forEach(patch::look);
            sums.look(patch);
            keys.requireInPlace();
            prepared = patch;
            return patch;
        } finally {
            isLooking = false;
        }
    }

    private void touchUnreported() {
        for (Shadow shadow : unreported) {
            touchWhole(shadow);
            if (shadow.number > 0) {
                touchInner(shadow);
            }
        }
        recency.touchReordered();
    }

    /** Tries to put all that has been touched back as it is stored. False if that has surely failed. */
    boolean tryToTakeBack() {
        catchUp();
        if (isLost) {
            return false;
        }
        touchUnreported();
        return TakingBack.tryAll(this, List.copyOf(touched));
    }

    /** Its objects and types take their numbers after the stored ones. */
    PartWriter partWriter(NewShadows listener) {
        numbering.forgetSince(all.size(), typeCount);
        return graphs.partWriter(numbering, listener);
    }

    /** The patch is stored. This may run under the loop's lock, so the work is left to the next report. */
    void adopt(PatchWriter patch) {
        if (patch == prepared) {
            adopted = patch;
        } else {
            lose();
        }
    }

    private void catchUp() {
        PatchWriter patch = adopted;
        if (patch == null) {
            return;
        }
        adopted = null;
        prepared = null;
        // An error that breaks this off must not leave half of the shadows behind the stored state.
        boolean isDone = false;
        try {
            keys.adopt();
            recency.adopt();
            patch.adopt();
            typeCount = patch.isEmpty() ? typeCount : numbering.typeCount();
            numbering.forgetSince(all.size(), typeCount);
            for (Shadow shadow : touched) {
                shadow.isTouched = false;
                shadow.isWhole = false;
            }
            touched.clear();
            listed.clear();
            isDone = true;
        } finally {
            if (!isDone) {
                lose();
            }
        }
    }

    /** These are now in the stored state, and in {@link #all}. */
    void added(List<Shadow> shadows) {
        for (Shadow shadow : shadows) {
            if (shadow.number == 0 || !reporting.covers(shadow)) {
                unreported.add(shadow);
            }
            if (shadow.collectionCodec() != null) {
                addCollection(shadow);
            }
            sums.added(shadow);
        }
    }

    private void addCollection(Shadow shadow) {
        Object inner = Views.inside(shadow.value);
        if (inner != shadow.value) {
            byInnerMap.put(inner, shadow);
        }
        if (shadow.codec.is(TypeCodec.SETTLES)) {
            keys.attached(shadow, 0, shadow.allParts());
        }
    }

    /** The stored object has gained these parts at that place. */
    void attached(Shadow holder, int at, @Nullable Object[] parts) {
        keys.attached(holder, at, parts);
        sums.attached(holder, parts);
    }

    /** Looks at everything, after a patch has been adopted. Gives an object that has changed with no report, if there is one. */
    @Nullable
    Object maybeUnreported() {
        catchUp();
        isLooking = true;
        try {
            PatchWriter patch = new PatchWriter(this);
            for (int i = 0; i < all.size() && !isLost; i++) {
                Shadow shadow = all.get(i);
                if (Reporting.isListedAlike(shadow) && patch.differs(shadow)) {
                    return shadow.value;
                }
            }
            return null;
        } finally {
            isLooking = false;
        }
    }

    /** False only if a patch was stored that could not be adopted. */
    boolean hasAll(int[] numbers) {
        catchUp();
        return Arrays.stream(numbers).allMatch(number -> number < all.size());
    }

    /** The live object with that number. */
    Object objectAt(int number) {
        return numbering.object(number);
    }
}
