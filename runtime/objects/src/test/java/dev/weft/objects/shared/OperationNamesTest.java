package dev.weft.objects.shared;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.weave.AppCode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.tools.ToolProvider;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One version of a shared class {@code Gold} sends requests, and another serves them. */
class OperationNamesTest {
    @TempDir
    Path folder;

    private SharedType version(String inSuperclass, String members) throws Exception {
        Path dir = Files.createTempDirectory(folder, "v");
        Path source = Files.writeString(
                dir.resolve("Gold.java"),
                "import java.util.function.*; class Account { long paid; long refunded; " + inSuperclass
                        + " } @dev.weft.Shared public class Gold extends Account { " + members + " }");
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, "-proc:none", source.toString()))
                .isZero();
        return SharedType.of(AppCode.load(List.of(dir)).loader().loadClass("Gold"));
    }

    private static @Nullable String reached(SharedType sender, String key, SharedType owner) {
        Operation operation = owner.operation(sender.operation(key).id);
        return operation == null ? null : operation.name;
    }

    @Test
    void aLambdasBodyGoesByItsCode() throws Exception {
        String settle = "void settle() { NEW LongConsumer a = n -> paid += n; LongConsumer b = n -> refunded += n; }";
        SharedType old = version("", settle.replace("NEW", ""));
        SharedType shifted = version("", settle.replace("NEW", "Runnable first = () -> {};"));
        assertThat(reached(old, "Gold.lambda$settle$1(J)V", shifted)).isEqualTo("Gold.lambda$settle$2");
        assertThat(reached(shifted, "Gold.lambda$settle$1(J)V", old)).isEqualTo("Gold.lambda$settle$0");
        assertThat(reached(
                        old,
                        "Gold.lambda$settle$0(J)V",
                        version("", settle.replace("NEW", "").replace("+=", "-="))))
                .isNull();
    }

    @Test
    void bodiesThatDifferOnlyInALocalClassStayApart() throws Exception {
        String block = "{ record Entry(long n) {} Supplier<Object> s = () -> new Entry(paid); }";
        SharedType twice = version("", "void pay() { " + block + block + " }");
        for (String body : List.of("Gold.lambda$pay$0", "Gold.lambda$pay$1")) {
            assertThat(reached(twice, body + "()Ljava/lang/Object;", twice)).isEqualTo(body);
        }
        SharedType old = version("", "void pay() " + block + " void fine() " + block);
        SharedType swapped = version("", "void fine() " + block + " void charge() " + block + " void pay() " + block);
        assertThat(reached(old, "Gold.lambda$pay$0()Ljava/lang/Object;", swapped))
                .isEqualTo("Gold.lambda$pay$0");
    }

    @Test
    void aMemberThatOnlyHidesAnotherDoesNotTakeItsRequests() throws Exception {
        String members = "private long limit; private void adjust(long n) {}";
        SharedType old = version(members, "");
        SharedType hiding = version(members, members);
        assertThat(reached(old, "Account.adjust(J)V", hiding)).isNull();
        assertThat(reached(old, "Account.limit", hiding)).isNull();
        assertThat(reached(hiding, "Account.adjust(J)V", old)).isEqualTo("Account.adjust");
        assertThat(reached(hiding, "Gold.adjust(J)V", old)).isNull();
    }

    @Test
    void aMemberMayMoveOrBeOverridden() throws Exception {
        String members = "void adjust(long n) {}";
        SharedType old = version(members, "");
        assertThat(reached(old, "Account.adjust(J)V", version("", members))).isEqualTo("Gold.adjust");
        assertThat(reached(old, "Account.adjust(J)V", version(members, members)))
                .isEqualTo("Gold.adjust");
    }
}
