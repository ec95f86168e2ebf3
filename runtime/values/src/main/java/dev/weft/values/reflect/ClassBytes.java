package dev.weft.values.reflect;

import dev.weft.loop.VirtualThreads;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the bytes of a class file. */
public final class ClassBytes {
    private ClassBytes() {}

    /**
     * Static initialisers read class files too, and all carriers may be waiting for one. A jar's monitor must then not
     * pass to a virtual thread that has no carrier.
     */
    public static byte @Nullable [] maybeRead(Supplier<@Nullable InputStream> file) {
        return VirtualThreads.pinned(() -> {
                    try (InputStream in = file.get()) {
                        return in == null ? Optional.<byte[]>empty() : Optional.of(in.readAllBytes());
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                })
                .orElse(null);
    }
}
