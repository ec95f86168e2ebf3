package dev.weft.values.bytecode;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ClassFilesTest {
    /** If it left, the jar's monitor could pass to it while all carriers wait for an initialiser that needs that monitor. */
    @Test
    void aVirtualThreadKeepsItsCarrierWhileItWaitsForAJar() throws InterruptedException {
        Object jar = new Object();
        ClassLoader loader = new ClassLoader() {
            @Override
            public InputStream getResourceAsStream(String name) {
                synchronized (jar) {
                    return null;
                }
            }
        };
        Thread reader;
        synchronized (jar) {
            reader = Thread.startVirtualThread(() -> ClassFiles.maybeOf("Absent", loader));
            while (reader.getState() != Thread.State.BLOCKED) {
                Thread.sleep(1);
            }
            assertThat(reader.toString()).as("it names its carrier").contains("@ForkJoinPool");
        }
        reader.join();
    }
}
