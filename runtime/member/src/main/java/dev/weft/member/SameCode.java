package dev.weft.member;

import dev.weft.membership.View;
import dev.weft.objects.ObjectSpace;
import dev.weft.wire.Bytes;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;

/** The nodes that are known to weave this node's application as this one does, so that either can finish the other's frames. Used under the loop lock. */
final class SameCode {
    private final LongOpenHashSet nodes = new LongOpenHashSet();

    /** A checksum of the jar that has the weaver, or 0 if that is run from a folder. */
    static int weaver() {
        Path jar = Path.of(URI.create(ObjectSpace.class
                .getProtectionDomain()
                .getCodeSource()
                .getLocation()
                .toString()));
        try {
            return Files.isRegularFile(jar) ? Bytes.checksum(Files.readAllBytes(jar)) : 0;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void add(long incarnation) {
        nodes.add(incarnation);
    }

    boolean has(long incarnation) {
        return nodes.contains(incarnation);
    }

    /** An incarnation's number is never used again, so the lost ones need only go now and then. */
    void viewChanged(View view) {
        if (nodes.size() > 2 * view.members().size()) {
            nodes.removeIf((long node) -> view.member(node) == null);
        }
    }
}
