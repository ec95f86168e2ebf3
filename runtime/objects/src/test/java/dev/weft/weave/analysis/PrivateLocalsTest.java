package dev.weft.weave.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.values.bytecode.Listing;
import dev.weft.values.bytecode.Operands;
import dev.weft.weave.hierarchy.Hierarchy;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A change that is taken for private gets no barrier, so a wrong yes could lose a write. */
class PrivateLocalsTest {
    @SuppressWarnings({"unused", "AssignmentExpression", "JdkObsolete"})
    private static final class Samples {
        Object kept;
        int[] given = {0};

        void keptAtTheEnd(int count) {
            int[] array = new int[count];
            Arrays.fill(array, 1);
            for (int i = 0; i < count; i++) {
                array[i] += i;
            }
            kept = array;
            array[0] = 1;
        }

        void keptInTheLoop(int count) {
            int[] array = new int[count];
            array[0] = 1;
            for (int i = 0; i < count; i++) {
                array[i] = i;
                kept = array;
            }
        }

        void newInEachRound(int count) {
            for (int i = 0; i < count; i++) {
                List<Integer> list = new ArrayList<>();
                list.add(i);
                kept = list;
            }
        }

        @SuppressWarnings("AssignmentExpression") // its bytecode is what is tested
        void keptWhenMade() {
            int[] array = given = new int[1];
            array[0] = 1;
        }

        void oneOfTwo(boolean old) {
            int[] array;
            if (old) {
                array = given;
            } else {
                array = new int[1];
            }
            array[0] = 1;
        }

        void replacedLater(int count) {
            int[] array = new int[1];
            while (count-- > 0) {
                array[0] = 1;
                array = given;
            }
        }

        void keptThroughAView() {
            List<Integer> list = new ArrayList<>();
            list.add(1);
            kept = list.reversed();
            list.add(2);
        }

        void keptBeforeAHandler() {
            int[] array = new int[1];
            try {
                kept = array;
                given[0] = array.length;
            } catch (RuntimeException _) {
                array[0] = 1;
            }
        }

        void keptInAnArray(Object[] outer) {
            int[] array = new int[1];
            outer[0] = array;
            array[0] = 1;
        }

        void scratchBuffers() {
            StringBuffer text = new StringBuffer();
            text.append(1).append(2);
            kept = new StringBuffer().append(text.toString()).append(3).toString();
            text.append(4);
        }

        void bufferKeptThroughItsResult() {
            StringBuffer text = new StringBuffer();
            text.append(1);
            kept = text.append(2).append(3);
            text.append(4);
        }

        void bufferKeptInAnArgument() {
            StringBuffer text = new StringBuffer();
            text.append(1).append(kept = text).append(2);
        }

        void bufferKeptWhenMade() {
            StringBuffer text = new StringBuffer().append(1);
            kept = text;
            text.append(2);
        }
    }

    /** One letter for each array store and each {@code add} or {@code append}, in order. */
    @ParameterizedTest
    @CsvSource({
        "keptAtTheEnd, yn",
        "keptInTheLoop, yn",
        "newInEachRound, y",
        "keptWhenMade, n",
        "oneOfTwo, n",
        "replacedLater, n",
        "keptThroughAView, yn",
        "keptBeforeAHandler, nn",
        "keptInAnArray, nn",
        "scratchBuffers, yyyyy",
        "bufferKeptThroughItsResult, ynnn",
        "bufferKeptInAnArgument, ynn",
        "bufferKeptWhenMade, nn"
    })
    void aChangeIsPrivateOnlyUntilTheObjectMayHaveBeenPassedOn(String name, String expected) {
        String sample = Samples.class.getName().replace('.', '/');
        ClassModel model = ClassFile.of()
                .parse(Objects.requireNonNull(Hierarchy.classFile(Samples.class.getClassLoader(), sample)));
        MethodModel method = model.methods().stream()
                .filter(each -> each.methodName().equalsString(name))
                .findFirst()
                .orElseThrow();
        CodeModel code = method.code().orElseThrow();
        Listing listing = new Listing(code);
        PrivateLocals locals =
                new PrivateLocals(listing, new Operands(model.thisClass().asSymbol(), method, code, listing));
        assertThat(IntStream.range(0, listing.size())
                        .filter(i -> listing.at(i) instanceof ArrayStoreInstruction
                                || (listing.at(i) instanceof InvokeInstruction call
                                        && Set.of("add", "append")
                                                .contains(call.name().stringValue())))
                        .mapToObj(i -> locals.isPrivate(i, 0) ? "y" : "n")
                        .collect(Collectors.joining()))
                .isEqualTo(expected);
    }
}
