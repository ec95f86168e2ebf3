package dev.weft.weave.analysis;

import dev.weft.values.bytecode.Operands;
import dev.weft.values.reflect.JdkValues;
import dev.weft.weave.code.Names;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The JDK's methods that give the same answer in every process, for {@link Portability}. None has an effect, reads a clock, a locale, a
 * zone or an object's identity, or runs code of the application's. So no method of an interface is among them.
 */
final class PortableJdk {
    /** By class and name. They count only where all their parameters are primitives or the JDK's own immutable values. */
    private static final String ON_VALUES = """
            java/lang/(Strict)?Math\\.(?!random).*|\
            java/lang/(Integer|Long|Short|Byte|Double|Float|Boolean|Character)\\.(?!get|describe|resolve).*|\
            java/math/Big(Decimal|Integer)\\.(?!.*[pP]robable|parallel).*|\
            java/time/(Duration|Period|Instant|LocalDate|LocalTime|LocalDateTime)\\.(plus|minus|multipl|divid|is|compareTo|get|to|of).*|\
            java/lang/String\\.(length|isEmpty|isBlank|charAt|hashCode|compareTo|startsWith|endsWith|substring|indexOf|concat|\
            trim|strip|repeat|toString|valueOf)|java/lang/StringBuilder\\.(<init>|append|length|toString)|\
            java/util/Optional(Int|Long|Double)?\\.(of|empty|isPresent|isEmpty|get|getAs\\w+|orElse)|\
            java/lang/(Object|Record|Enum|Throwable)\\.<init>|java/(lang|util)/\\w*(Exception|Error)\\.<init>""";

    /** By class, name and descriptor. These only keep or compare their arguments, whatever those are. */
    private static final String ON_ANYTHING = """
            java/lang/(String|Integer|Long|Short|Byte|Double|Float|Boolean|Character)\\.equals\\(.*|\
            java/util/Objects\\.(requireNonNull|isNull|nonNull)\\(Ljava/lang/Object;(Ljava/lang/String;)?\\).*|\
            java/util/List\\.of\\(.*|java/util/Optional\\.(of|ofNullable|orElse)\\(.*|\
            java/util/Arrays\\.(copyOf|copyOfRange)\\(.*|java/lang/System\\.arraycopy\\(.*|\
            java/(lang|util)/\\w*(Exception|Error)\\.<init>\\(Ljava/lang/String;Ljava/lang/Throwable;\\)V""";

    private static final Set<String> WITH_CONSTANTS = Names.words(
            "java/math/BigDecimal java/math/BigInteger java/math/MathContext java/lang/Boolean java/time/Duration");

    private PortableJdk() {}

    /** @param inputs its receiver, if it has one, and its arguments */
    static boolean allows(InvokeInstruction call, List<Operands.Value> inputs) {
        String name = call.owner().asInternalName() + "." + call.name().stringValue();
        if (name.equals("java/lang/String.valueOf") && inputs.stream().allMatch(input -> isValue(input.type))) {
            return true; // the compiler calls that on each object that it joins
        }
        return Names.matches(name + call.type().stringValue(), ON_ANYTHING)
                || (Names.matches(name, ON_VALUES)
                        && call.typeSymbol().parameterList().stream().allMatch(PortableJdk::isValue));
    }

    /** Whether it is the {@code +} of strings, on values whose text is the JDK's own. */
    static boolean joinsValues(InvokeDynamicInstruction call) {
        return call.bootstrapMethod().owner().descriptorString().equals("Ljava/lang/invoke/StringConcatFactory;")
                && call.typeSymbol().parameterList().stream().allMatch(PortableJdk::isValue);
    }

    /** Whether the class's static fields are all constants. */
    static boolean hasConstants(String type) {
        return WITH_CONSTANTS.contains(type);
    }

    private static boolean isValue(@Nullable ClassDesc type) {
        if (type == null || !type.isClassOrInterface()) {
            return type != null && type.isPrimitive();
        }
        String name = Names.dotted(Names.of(type));
        return JdkValues.contains(name) || name.equals("java.math.RoundingMode");
    }
}
