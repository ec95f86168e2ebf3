package dev.weft.weave.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.samples.Contested;
import dev.weft.weave.hierarchy.Ancestors;
import dev.weft.weave.hierarchy.Hierarchy;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class ContestedFieldsTest {
    @Test
    void itNamesWhatIsChangedBothWaysAndNothingElse() {
        ClassLoader loader = getClass().getClassLoader();
        String own = Contested.class.getName().replace('.', '/');
        Function<String, byte[]> classes = name -> name.startsWith(own) ? Hierarchy.classFile(loader, name) : null;
        Hierarchy hierarchy = new Hierarchy(classes, loader, new Ancestors(), true);

        assertThat(new ContestedFields(hierarchy, classes).of(own + "$Depot"))
                .map(found -> found.field().replaceFirst(".*\\$", "") + " " + found.withMonitor() + " "
                        + found.withoutMonitor())
                .containsExactly(
                        "Depot.cache plan cached",
                        "Depot.count plan tally",
                        "Depot.orders plan ship",
                        "Depot.sorted plan ship",
                        "Depot.totals plan tally");
    }
}
