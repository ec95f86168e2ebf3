package dev.weft.console;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import tools.jackson.core.exc.StreamConstraintsException;

/** Takes UTF-8, and throws as soon as that outgrows a request's body. */
final class BoundedText extends ByteArrayOutputStream {
    @Override
    public synchronized void write(byte[] bytes, int from, int length) {
        if (size() + length > HttpLimits.MAX_BODY_BYTES) {
            throw new StreamConstraintsException("it is over " + HttpLimits.MAX_BODY_BYTES + " bytes");
        }
        super.write(bytes, from, length);
    }

    String text() {
        return toString(StandardCharsets.UTF_8);
    }
}
