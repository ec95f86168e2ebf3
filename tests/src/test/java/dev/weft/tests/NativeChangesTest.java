package dev.weft.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.OnCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Native methods that are given an array of an object's state. It needs a C compiler, {@code cc}. */
@OnCluster(nodes = 1)
class NativeChangesTest {
    private static final Map<String, int[]> LENT = new ConcurrentHashMap<>();

    private static final String SOURCE = """
            #include <jni.h>
            JNIEXPORT jint JNICALL Java_dev_weft_tests_NativeChangesTest_00024Library_writeSum(
                    JNIEnv *env, jclass type, jintArray array, jint amount) {
                jint first;
                (*env)->GetIntArrayRegion(env, array, 0, 1, &first);
                first += amount;
                (*env)->SetIntArrayRegion(env, array, 0, 1, &first);
                return first;
            }
            """;

    @BeforeAll
    static void requireACompiler() {
        assumeTrue(Command.onPath("cc").isPresent(), "install a C compiler to test native changes");
    }

    static final class Library {
        private static boolean isLoaded;

        /** The JDK's methods with such a name only read their arrays. */
        static native int writeSum(int[] array, int amount);

        @SuppressWarnings("restricted")
        static synchronized boolean load() throws Exception {
            if (!isLoaded) {
                Path source = Files.writeString(Files.createTempFile("weft", ".c"), SOURCE);
                Path library = Files.createTempFile("weft", ".so");
                String headers = "-I" + System.getProperty("java.home") + "/include";
                Process compiler = new ProcessBuilder(
                                "cc", "-shared", "-fPIC", headers, headers + "/linux", "-o", "" + library, "" + source)
                        .inheritIO()
                        .start();
                assertThat(compiler.waitFor()).isZero();
                System.load(library.toString());
                Files.delete(source);
                Files.delete(library);
                isLoaded = true;
            }
            return true;
        }
    }

    @Shared
    static class Tally {
        private final int[] counts = {1, 2};

        void lend() throws Exception {
            Library.load();
            LENT.put(Weft.keyOf(this), counts);
        }

        int add() {
            return Library.writeSum(counts, 1);
        }

        /** The task gets the array from a static, and so begins in no frame. */
        int addByTask() {
            return CompletableFuture.supplyAsync(adding(Weft.keyOf(this), new StringBuilder()))
                    .join();
        }

        String show() {
            return Arrays.toString(counts);
        }
    }

    private static Supplier<Integer> adding(String key, StringBuilder log) {
        return () -> {
            log.append(key);
            return Library.writeSum(LENT.get(key), 1);
        };
    }

    private static Tally lender(String key) throws Exception {
        Tally tally = Weft.get(Tally.class, key);
        tally.lend();
        return tally;
    }

    @Test
    void aStrangerMayReadTheArrayAndIsRefusedAChange() throws Exception {
        String key = UUID.randomUUID().toString();
        Tally tally = lender(key);
        Box stranger = Box.fresh();
        assertThat(stranger.<Integer>call(() -> Library.writeSum(LENT.get(key), 0)))
                .isOne();
        assertThatThrownBy(() -> stranger.call(() -> Library.writeSum(LENT.get(key), 1)))
                .isInstanceOf(RefusedError.class)
                .hasMessageContaining("Tally.counts");
        assertThat(tally.show()).isEqualTo("[1, 2]");
    }

    @Test
    void theObjectsOwnChangeIsSavedAndSoIsItsTasks() throws Exception {
        String key = UUID.randomUUID().toString();
        Tally tally = lender(key);
        assertThat(tally.add()).isEqualTo(2);
        assertThat(tally.addByTask()).isEqualTo(3);
        assertThat(Weft.scan(Tally.class, it -> Weft.keyOf(it).equals(key), Tally::show))
                .containsExactly("[3, 2]");
    }
}
