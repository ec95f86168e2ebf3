package dev.weft.values.codec;

import dev.weft.values.reflect.WeakIdentityMap;
import java.util.List;

/** PROTOTYPE. A load that another load has caused calls no key. It leaves that to its object's first ordinary call. */
public final class Unchecked {
    public static final ScopedValue<List<Runnable>> LATER = ScopedValue.newInstance();
    public static final WeakIdentityMap<List<Runnable>> BY_BODY = new WeakIdentityMap<>();
    public static final WeakIdentityMap<Boolean> COLLECTIONS = new WeakIdentityMap<>();

    private Unchecked() {}
}
