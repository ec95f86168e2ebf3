package dev.weft.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.RefusedError;
import dev.weft.RenamedFrom;
import dev.weft.Shared;
import dev.weft.values.naming.FormerNames;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each start of the node is with another release. */
class KnownClassesTest {
    @Shared
    static class Unused {}

    @Shared
    static class Ledger {}

    @Shared
    static class Journal {}

    @Shared
    @RenamedFrom("gone.Book")
    static class Merged {}

    @TempDir
    Path folder;

    @TempDir
    Path emptyFolder;

    private KnownClasses start(Class<?>... classes) {
        return start(folder, classes);
    }

    private static KnownClasses told(KnownClasses node, KnownClasses other) {
        Out list = new Out();
        other.tell(list);
        node.hear(new In(list.toBytes()));
        return node;
    }

    private KnownClasses start(Path folder, Class<?>... classes) {
        ClassLoader release = new ClassLoader(getClass().getClassLoader()) {
            @Override
            protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
                return Stream.of(classes)
                        .filter(type -> type.getName().equals(name))
                        .findAny()
                        .orElseThrow(() -> new ClassNotFoundException(name));
            }
        };
        return KnownClasses.open(
                folder, release, Stream.of(classes).map(FormerNames::first).toList());
    }

    private static void construct(KnownClasses node, Class<?> type, Class<?> withObjects) {
        Map<String, Integer> objects = Map.of(withObjects.getName(), 2);
        node.requireNoOrphans(type, FormerNames.first(type), name -> objects.getOrDefault(name, 0));
    }

    @Test
    void aClassThatCameWhileAnotherWasGoneIsMissedInItsTurn() {
        start(Unused.class);
        start(Ledger.class);
        KnownClasses node = start(Journal.class);
        assertThatThrownBy(() -> construct(node, Journal.class, Ledger.class))
                .isInstanceOf(RefusedError.class)
                .hasMessageContaining("Ledger is gone");
    }

    @Test
    void aNodeOnAnEmptyFolderLearnsOfARenameFromAnOlderOrANewerNode() throws IOException {
        for (KnownClasses other : List.of(start(Unused.class, Ledger.class), start(Unused.class, Journal.class))) {
            Files.deleteIfExists(emptyFolder.resolve("classes"));
            KnownClasses node = told(start(emptyFolder, Unused.class, Journal.class), other);
            construct(node, Unused.class, Ledger.class);
            for (KnownClasses same : List.of(node, start(emptyFolder, Unused.class, Journal.class))) {
                assertThatThrownBy(() -> construct(same, Journal.class, Ledger.class))
                        .hasMessageContaining("Ledger is gone");
            }
        }
    }

    @Test
    void aClassThatAnotherNodeHasBesideOursIsNoRename() {
        KnownClasses node = told(start(emptyFolder, Journal.class), start(Ledger.class, Journal.class));
        assertThatCode(() -> construct(node, Journal.class, Ledger.class)).doesNotThrowAnyException();
    }

    @Test
    void aNameThatIsUsedAgainCountsAsNew() {
        start(Journal.class);
        start(Ledger.class);
        KnownClasses node = start(Journal.class);
        assertThatThrownBy(() -> construct(node, Journal.class, Ledger.class)).hasMessageContaining("Ledger is gone");
    }

    @Test
    void aClassCannotTakeAnothersNameWhileItHasObjectsOfItsOwn() throws IOException {
        Files.write(folder.resolve("classes"), List.of("gone.Book", Merged.class.getName()));
        KnownClasses node = start(Merged.class);
        assertThatThrownBy(() -> construct(node, Merged.class, Merged.class))
                .isInstanceOf(RefusedError.class)
                .hasMessageContaining("cannot be merged");
    }

    @Test
    void aClassThatIsGoneAndEmptyIsForgotten() throws IOException {
        start(Unused.class, Ledger.class);
        construct(start(Ledger.class, Journal.class), Journal.class, Ledger.class);
        assertThat(names(folder)).containsExactly(Journal.class.getName(), Ledger.class.getName());
    }

    @Test
    void aListWithAnyDamagedByteIsLearntAnew() throws IOException {
        start(Unused.class, Ledger.class);
        KnownClasses other = start(Unused.class, Journal.class);
        byte[] sound = Files.readAllBytes(folder.resolve("classes"));
        for (int at = 0; at < sound.length; at++) {
            byte[] damaged = sound.clone();
            damaged[at] = (byte) (at % 2 == 0 ? 0 : sound[at] ^ 1);
            Files.write(emptyFolder.resolve("classes"), damaged);
            KnownClasses node = told(start(emptyFolder, Unused.class, Journal.class), other);
            construct(node, Unused.class, Ledger.class);
            assertThat(names(emptyFolder)).as("byte %d", at).isEqualTo(names(folder));
        }
    }

    @Test
    void anImpossibleNameInAnOldListIsDroppedAndTheOthersCount() throws IOException {
        Files.write(folder.resolve("classes"), List.of("d\0v.weft.Relay", Ledger.class.getName()));
        KnownClasses node = start(Journal.class);
        assertThat(names(folder)).containsExactly("?" + Journal.class.getName(), "?" + Ledger.class.getName());
        assertThatThrownBy(() -> construct(node, Journal.class, Ledger.class)).hasMessageContaining("Ledger is gone");
    }

    @Test
    void anImpossibleNameFromAnotherNodeIsNotLearnt() {
        KnownClasses node = start(Journal.class);
        node.hear(new In(
                new Out().string("d\0v.weft.Relay").bool(false).bool(true).toBytes()));
        node.learn();
        assertThat(node.isInDoubt()).isFalse();
    }

    @Test
    void anOldListGetsItsChecksumAtTheNextStart() throws IOException {
        Files.writeString(folder.resolve("classes"), Ledger.class.getName());
        start(Ledger.class);
        assertThat(folder.resolve("classes")).content().startsWith("# format 3, checksum ");
    }

    private static List<String> names(Path folder) throws IOException {
        return Files.readAllLines(folder.resolve("classes")).stream()
                .filter(line -> !line.startsWith("# format"))
                .toList();
    }
}
