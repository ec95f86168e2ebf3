package kotlin.jvm.internal;

/** A stand-in, by name, for the last parameter of a Kotlin constructor that fills in defaults. */
public final class DefaultConstructorMarker {
    private DefaultConstructorMarker() {}
}
