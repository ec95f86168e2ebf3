package dev.weft.weave.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.weave.code.Names;
import java.lang.reflect.Method;
import java.util.List;
import java.util.concurrent.atomic.AtomicMarkableReference;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import java.util.concurrent.atomic.AtomicStampedReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SubstitutionsTest {
    /** The methods that are given no reference to compare. */
    private static final String OTHERS = "get.*|set.*|lazySet|is.*|length|toString|newUpdater|\\w+AndGet";

    @Test
    void eachComparisonOfTheAtomicsHasASubstitute() {
        List<Method> comparisons = Stream.of(
                        AtomicReference.class,
                        AtomicReferenceArray.class,
                        AtomicReferenceFieldUpdater.class,
                        AtomicStampedReference.class,
                        AtomicMarkableReference.class)
                .flatMap(type -> Stream.of(type.getMethods()))
                .filter(method -> method.getDeclaringClass() != Object.class
                        && !method.getName().matches(OTHERS))
                .toList();
        assertThat(comparisons)
                .isNotEmpty()
                .allMatch(method -> Substitutions.receiversOf(method.getName(), Names.type(method))
                        .contains(Names.of(Names.desc(method.getDeclaringClass()))));
    }
}
