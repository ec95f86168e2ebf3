package dev.weft.thread.jvm;

import java.io.IOException;
import java.io.InputStream;
import java.lang.StackWalker.StackFrame;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeModel;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The {@code catch} and {@code finally} blocks that an error may lead its thread through. A stack shows by its lines whether one is running. */
public final class CleanUps {
    private static final StackWalker STACK = StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

    /** One block. If its lines are unknown, it has none, and is taken for all of its method. */
    public record Block(String type, String method, Set<Integer> lines, boolean catchesAll) {
        boolean has(StackTraceElement frame) {
            return frame.getClassName().equals(type)
                    && frame.getMethodName().equals(method)
                    && (lines.isEmpty() || lines.contains(frame.getLineNumber()));
        }
    }

    private final List<Block> blocks;

    private CleanUps(List<Block> blocks) {
        this.blocks = blocks;
    }

    /** For an error that the calling thread is about to throw. This reads class files. */
    public static CleanUps ahead() {
        return new CleanUps(STACK.walk(frames -> frames.filter(CleanUps::isApplications)
                .flatMap(CleanUps::around)
                .toList()));
    }

    private static boolean isApplications(StackFrame frame) {
        return frame.getDeclaringClass().getClassLoader() != null
                && !frame.getClassName().matches("dev[.]weft[.](thread|objects|loop)[.].*");
    }

    private static Stream<Block> around(StackFrame frame) {
        return codeOf(frame).stream()
                .flatMap(code -> new HandlerLines(code).around(frame.getLineNumber()))
                .map(handler ->
                        new Block(frame.getClassName(), frame.getMethodName(), handler.lines(), handler.catchesAll()));
    }

    /** As it was compiled. Weaving keeps the lines. */
    private static Optional<CodeModel> codeOf(StackFrame frame) {
        String file = "/" + frame.getClassName().replace('.', '/') + ".class";
        try (InputStream in = frame.getDeclaringClass().getResourceAsStream(file)) {
            return in == null
                    ? Optional.empty()
                    : ClassFile.of().parse(in.readAllBytes()).methods().stream()
                            .filter(method -> method.methodName().equalsString(frame.getMethodName())
                                    && method.methodType().equalsString(frame.getDescriptor()))
                            .flatMap(method -> method.code().stream())
                            .findFirst();
        } catch (IOException | IllegalArgumentException _) {
            return Optional.empty();
        }
    }

    /** The innermost that the thread is running. Any thread may ask. */
    public Optional<Block> runningOn(Thread thread) {
        return blocks.isEmpty()
                ? Optional.empty()
                : Stream.of(thread.getStackTrace())
                        .flatMap(frame -> blocks.stream().filter(block -> block.has(frame)))
                        .findFirst();
    }
}
