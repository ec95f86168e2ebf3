package dev.weft.objects;

import dev.weft.objects.shared.Operation;
import dev.weft.objects.shared.SharedType;
import dev.weft.objects.shared.UnwindsAt;
import dev.weft.thread.state.SavedLocals;
import dev.weft.values.bytecode.Fingerprints;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where in the code a frame waits, in terms that mean the same in every process; see {@link FrameBytes}.
 *
 * @param type the stored name of its object's class
 * @param method the {@link Operation#id} of its own method
 * @param path see {@link dev.weft.thread.state.FramePath}
 * @param sites that of each of its {@link SavedLocals}, outermost first. Woven code refuses one that its own weaving has not given
 * @param stack the method that it calls, and then its own, innermost first
 */
record FramePlace(String type, long method, long path, List<Integer> sites, List<StackTraceElement> stack) {
    static FramePlace of(SharedType type, Operation method, long path, SavedLocals locals, StackTraceElement[] stack) {
        List<Integer> sites = Stream.iterate(locals, Objects::nonNull, SavedLocals::next)
                .map(SavedLocals::site)
                .toList();
        return new FramePlace(type.storedName, method.id, path, sites, List.of(stack));
    }

    static FramePlace read(In in) {
        String type = in.string();
        long method = in.i64();
        long path = in.i64();
        List<Integer> sites = new ArrayList<>();
        for (int left = in.count(); left > 0; left--) {
            sites.add(in.i32());
        }
        List<StackTraceElement> stack = new ArrayList<>();
        String owner = type;
        String file = "";
        for (int left = in.count(); left > 0; left--) {
            owner = in.bool() ? owner : in.string();
            file = in.bool() ? file : in.string();
            stack.add(new StackTraceElement(owner, in.string(), file.isEmpty() ? null : file, in.count() - 1));
        }
        return new FramePlace(type, method, path, List.copyOf(sites), List.copyOf(stack));
    }

    /** Its name. A line leaves out the class and the file if they are those of the last. */
    byte[] toBytes() {
        Out out = new Out().string(type).i64(method).i64(path).varint(sites.size());
        sites.forEach(out::i32);
        out.varint(stack.size());
        String owner = type;
        String file = "";
        for (StackTraceElement line : stack) {
            owner = writeIfNew(line.getClassName(), owner, out);
            file = writeIfNew(Objects.requireNonNullElse(line.getFileName(), ""), file, out);
            out.string(line.getMethodName()).varint(Math.max(0, line.getLineNumber() + 1));
        }
        return out.toBytes();
    }

    private static String writeIfNew(String text, String last, Out out) {
        out.bool(text.equals(last));
        if (!text.equals(last)) {
            out.string(text);
        }
        return text;
    }

    /** Its own method in that version of its class. Null unless that, and each helper that it is in, has the very site. */
    @Nullable
    Operation maybeMethod(SharedType version) {
        Operation own = version.operation(method);
        if (own == null || !(own.member() instanceof Method declared)) {
            return null;
        }
        Set<Integer> known = Stream.of(declared.getDeclaringClass().getDeclaredMethods())
                .flatMap(FramePlace::sitesOf)
                .collect(Collectors.toSet());
        return sitesOf(declared).anyMatch(sites.getFirst()::equals)
                        && sites.stream().allMatch(site -> site == OwnHandles.SITE || known.contains(site))
                ? own
                : null;
    }

    private static Stream<Integer> sitesOf(Method woven) {
        return Stream.ofNullable(woven.getAnnotation(UnwindsAt.class))
                .flatMap(at -> IntStream.of(at.value()).boxed());
    }

    long hash() {
        return Fingerprints.hash(HexFormat.of().formatHex(toBytes()));
    }
}
