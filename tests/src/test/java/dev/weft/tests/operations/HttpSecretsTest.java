package dev.weft.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JacksonAnnotationsInside;
import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFilter;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.annotation.JsonView;
import dev.weft.Exposed;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.local.ClusterSpec;
import dev.weft.tests.harness.TestApps;
import dev.weft.tests.harness.TestCluster;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JacksonSerializable;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.jsontype.TypeSerializer;

/** An HTTP result shows nothing that an annotation of Jackson's hides, whatever that is and wherever it stands. */
@SuppressWarnings({"UnusedVariable", "UnusedMethod"}) // only Jackson reads some members
class HttpSecretsTest {
    private static final String SECRET = "4111222";

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private static Web web;

    public static class Stars extends ValueSerializer<Object> {
        @Override
        public void serialize(Object value, JsonGenerator out, SerializationContext context) {
            out.writeString("shown");
        }
    }

    public static class Named {
        public String name = "shown";
    }

    public static class Holder extends Named {
        public String pin = SECRET;
    }

    public static class ListOnGetter {
        private final Holder holder = new Holder();

        @JsonIgnoreProperties("pin")
        public Holder getHolder() {
            return holder;
        }
    }

    public static class OnlyOnGetter {
        private final List<Holder> holders = List.of(new Holder());

        @JsonIncludeProperties("name")
        public List<Holder> getHolders() {
            return holders;
        }
    }

    public static class WriteOnlyParameter extends Named {
        private final String pin;

        public WriteOnlyParameter() {
            this(SECRET);
        }

        @JsonCreator
        WriteOnlyParameter(@JsonProperty(value = "pin", access = JsonProperty.Access.WRITE_ONLY) String pin) {
            this.pin = pin;
        }

        public String getPin() {
            return pin;
        }
    }

    public static class MaskedParameter {
        private final String pin;

        public MaskedParameter() {
            this(SECRET);
        }

        @JsonCreator
        MaskedParameter(@JsonProperty("pin") @JsonSerialize(using = Stars.class) String pin) {
            this.pin = pin;
        }

        public String getPin() {
            return pin;
        }
    }

    public static class MaskedSetter {
        public String pin = SECRET;

        @JsonSerialize(using = Stars.class)
        public void setPin(String pin) {
            this.pin = pin;
        }
    }

    public static class MaskedNumber {
        @JsonSerialize(using = Stars.class)
        public long pin = Long.parseLong(SECRET);
    }

    @JsonSerialize(using = Stars.class)
    public static class MaskedClass extends Holder {}

    public static class AsASupertype {
        @JsonSerialize(as = Named.class)
        public Holder holder = new Holder();
    }

    public static class GetterOfAnotherName extends Named {
        private String mPin = SECRET;

        @JsonIgnore
        public String getPin() {
            return mPin;
        }
    }

    @JsonIgnoreProperties("pin")
    public static class ListedGetterOfAnotherName extends Named {
        private String code = SECRET;

        public String getPin() {
            return code;
        }
    }

    public static class GetterInAFieldsPlace {
        private String pin = SECRET;

        @JsonProperty("pin")
        public String masked() {
            return "shown";
        }
    }

    @JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.NONE)
    public static class Undetected {
        public String pin = SECRET;

        public String getName() {
            return "shown";
        }
    }

    @Retention(RetentionPolicy.RUNTIME)
    @JacksonAnnotationsInside
    @JsonSerialize(using = Stars.class)
    @interface Masked {}

    @Retention(RetentionPolicy.RUNTIME)
    @JacksonAnnotationsInside
    @Masked
    @interface Sensitive {}

    public static class BundleInABundle {
        @Sensitive
        public String pin = SECRET;
    }

    public static class ListAroundAnUnfollowedClass {
        @JsonIgnoreProperties("pin")
        public Detected inner = new Detected();
    }

    @JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.PUBLIC_ONLY)
    public static class Detected extends Holder {}

    public static class WritesItself extends JacksonSerializable.Base {
        private final String pin = SECRET;

        @Override
        public void serialize(JsonGenerator out, SerializationContext context) {
            out.writeString("shown");
        }

        @Override
        public void serializeWithType(JsonGenerator out, SerializationContext context, TypeSerializer types) {
            serialize(out, context);
        }
    }

    public static class BeansTransient extends Named {
        private final String pin = SECRET;

        @java.beans.Transient
        public String getPin() {
            return pin;
        }
    }

    public enum Code {
        C4111222;

        @JsonValue
        String masked() {
            return "shown";
        }
    }

    public static class MaskedConstant {
        public Code code = Code.C4111222;
    }

    public static class MaskedConstantAsAKey {
        public Map<Code, Integer> counts = Map.of(Code.C4111222, 1);
    }

    public static class MaskedKeys {
        @JsonSerialize(keyUsing = StarsAsAName.class)
        public Map<String, Integer> counts = Map.of(SECRET, 1);
    }

    public static class StarsAsAName extends ValueSerializer<Object> {
        @Override
        public void serialize(Object value, JsonGenerator out, SerializationContext context) {
            out.writeName("shown");
        }
    }

    public static class ListOnAMap {
        @JsonIgnoreProperties("pin")
        public Map<String, String> more = Map.of("pin", SECRET, "name", "shown");
    }

    public static class ListOnAnOptional {
        @JsonIgnoreProperties("pin")
        public Optional<Holder> holder = Optional.of(new Holder());
    }

    public static class ListAroundUnfollowedElements {
        @JsonIgnoreProperties("pin")
        public List<Detected> inner = List.of(new Detected());
    }

    @JsonFilter("public")
    public static class Filtered extends Holder {}

    public static class Viewed {
        @JsonView(Holder.class)
        public String pin = SECRET;
    }

    public static class WithASharedObject {
        private final String pin = SECRET;

        @JsonValue
        public Desk desk = Weft.get(Desk.class, "other");
    }

    @JsonInclude(JsonInclude.Include.NON_NULL)
    @JsonIgnoreProperties(ignoreUnknown = true)
    public static class Ordinary {
        @JsonProperty("other_name")
        private String name = "shown";

        @JsonIgnore
        public boolean isValid() {
            return true;
        }
    }

    @Shared
    public static class Desk {
        @Exposed
        public Object show(String shape) throws ReflectiveOperationException {
            return Class.forName(HttpSecretsTest.class.getName() + "$" + shape)
                    .getConstructor()
                    .newInstance();
        }
    }

    @BeforeAll
    static void start() throws InterruptedException {
        Path[] app = {
            TestApps.of(HttpSecretsTest.class),
            TestCluster.locationOf(JsonIgnore.class),
            TestCluster.locationOf(JsonGenerator.class),
            TestCluster.locationOf(JsonSerialize.class)
        };
        cluster = TestCluster.start("HttpSecretsTest", ClusterSpec.of(1, List.of(app)));
        web = Web.startWith(cluster, app);
    }

    private static String show(String shape) throws Exception {
        return web.run(Web.callOf(Desk.class, "desk", "show", shape)).text();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ListOnGetter",
                "OnlyOnGetter",
                "WriteOnlyParameter",
                "MaskedParameter",
                "MaskedSetter",
                "MaskedNumber",
                "MaskedClass",
                "AsASupertype",
                "GetterOfAnotherName",
                "ListedGetterOfAnotherName",
                "GetterInAFieldsPlace",
                "Undetected",
                "BundleInABundle",
                "ListAroundAnUnfollowedClass",
                "WritesItself",
                "BeansTransient",
                "MaskedConstant",
                "MaskedConstantAsAKey",
                "MaskedKeys",
                "ListOnAMap",
                "ListOnAnOptional",
                "ListAroundUnfollowedElements"
            })
    void theRestIsSentWithoutTheSecret(String shape) throws Exception {
        assertThat(show(shape)).contains("shown").doesNotContain(SECRET, "resultError");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Filtered", "Viewed", "WithASharedObject"})
    void whatNoDefaultMapperCanWriteIsRefused(String shape) throws Exception {
        assertThat(show(shape)).contains("resultError", shape).doesNotContain(SECRET);
    }

    @Test
    void marksThatHideNothingLeaveTheFieldsAsTheyAre() throws Exception {
        assertThat(show("Ordinary")).contains("\"result\":{\"name\":\"shown\"}");
    }
}
