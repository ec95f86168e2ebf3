package dev.weft.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JacksonAnnotationsInside;
import com.fasterxml.jackson.annotation.JsonGetter;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonIgnoreType;
import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.collect.Range;
import dev.weft.Exposed;
import dev.weft.Shared;
import dev.weft.local.ClusterSpec;
import dev.weft.tests.harness.KnownBug;
import dev.weft.tests.harness.TestApps;
import dev.weft.tests.harness.TestCluster;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.AbstractList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.ser.std.ToStringSerializer;

/** An argument or a result of a call over HTTP arrives whole, or is refused. The application has libraries of its own. */
class HttpValuesTest {
    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private static Web web;

    static class Found extends AbstractList<String> {
        final List<String> items = List.of("S-1", "S-2");
        int total = 4711;

        @Override
        public String get(int index) {
            return items.get(index);
        }

        @Override
        public int size() {
            return items.size();
        }
    }

    static class Price {
        long cents;
        final String currency = "EUR";
    }

    sealed interface Verdict {}

    record Accepted(String order) implements Verdict {}

    record Declined(String order) implements Verdict {}

    static class User {
        String name = "ada";

        @JsonIgnore
        String password = "hunter2";
    }

    record Pin(String owner, @JsonIgnore String pin) {}

    @JsonIgnoreType
    record Key(String bits) {}

    record Card(String holder, String cardNumber) {}

    @JsonIgnoreProperties({"pass_phrase", "otp"})
    static class Account {
        String passPhrase = "hunter2";

        @JsonProperty("otp")
        String code = "hunter2";

        @JsonProperty(access = JsonProperty.Access.WRITE_ONLY)
        String answer = "hunter2";

        private String salt = "hunter2";
        Pin pin = new Pin("ada", "hunter2");
        Key key = new Key("hunter2");

        @JsonIgnoreProperties("cardNumber")
        List<Card> cards = List.of(new Card("ada", "hunter2"));

        @JsonIncludeProperties("holder")
        Card card = new Card("ada", "hunter2");

        @JsonIgnore(false)
        int visits = 3;

        @JsonIgnore
        public String getSalt() {
            return salt;
        }
    }

    static class Totals {
        private int readOnly = 1;

        @JsonIgnore
        private int byGetter = 2;

        @JsonProperty
        private int byField = 3;

        @JsonProperty
        @JsonIgnore
        private int hidden = 4;

        @JsonProperty
        public int getReadOnly() {
            return readOnly;
        }

        @JsonIgnore
        public void setReadOnly(int value) {
            readOnly = value;
        }

        @JsonProperty
        public int getByGetter() {
            return byGetter;
        }

        @JsonIgnore
        public int getByField() {
            return byField;
        }

        @JsonIgnore
        @JsonProperty
        public int getHidden() {
            return hidden;
        }
    }

    @JsonIncludeProperties({"eta", "etd", "id"})
    static class Voyage {
        String eta = "soon";

        @JsonIgnore
        String etd = "now";

        String key = "v1";
        String other = "hunter2";

        @JsonIgnore
        public void setEta(int days) {
            eta = days + "d";
        }

        @JsonProperty
        public void setEta(String text) {
            eta = text;
        }

        @JsonGetter("etd")
        public String etd() {
            return etd;
        }

        @JsonProperty("id")
        public String getKey() {
            return key;
        }
    }

    @JsonIgnoreProperties("pin")
    static class Door {
        String name = "north";
        private String code = "hunter2";
        private String password = "hunter2";

        @JsonProperty("pin")
        public String getCode() {
            return code;
        }

        @JsonIgnore
        public String getPassword() {
            return password;
        }

        @JsonProperty
        public void setPassword(String text) {
            password = text;
        }
    }

    /** Keeps as many last characters as its mark says. */
    public static class Stars extends ValueSerializer<String> {
        private int kept = 2;

        @Override
        public ValueSerializer<?> createContextual(SerializationContext context, BeanProperty property) {
            Stars stars = new Stars();
            Sensitive mark = property.getAnnotation(Sensitive.class);
            stars.kept = mark == null ? kept : mark.kept();
            return stars;
        }

        @Override
        public void serialize(String value, JsonGenerator out, SerializationContext context) {
            out.writeString("***" + value.substring(value.length() - kept));
        }
    }

    @Retention(RetentionPolicy.RUNTIME)
    @JacksonAnnotationsInside
    @JsonSerialize(using = Stars.class)
    @interface Sensitive {
        int kept();
    }

    record Login(@JsonSerialize(using = Stars.class) String token) {}

    @SuppressWarnings("UnusedVariable") // only Jackson reads some fields
    static class Customer {
        @JsonIgnore
        private String card = "hunter2";

        private String iban = "hunter2";

        @Sensitive(kept = 1)
        String phone = "hunter2";

        @Sensitive(kept = 1)
        String fax;

        @JsonSerialize(contentUsing = Stars.class)
        List<String> codes = List.of("hunter2");

        @JsonSerialize(using = ToStringSerializer.class)
        long id = 7;

        Login login = new Login("hunter2");
        LocalDate since = LocalDate.EPOCH;

        @JsonProperty
        public String getCard() {
            return "***" + card.substring(4);
        }

        @JsonSerialize(using = Stars.class)
        public String getIban() {
            return iban;
        }
    }

    /** Each field has a marked getter of a like name that is another property's. */
    static class Report {
        private String error = "boom";

        @JsonProperty("weight")
        double weight = 10;

        private String userName = "Ann";
        private String username = "ann1";

        @JsonProperty("failed")
        public boolean isError() {
            return !error.isEmpty();
        }

        @JsonProperty("weightLbs")
        public double weight() {
            return 2.2 * weight;
        }

        @JsonProperty
        public String getUserName() {
            return userName;
        }

        @JsonProperty
        public String getUsername() {
            return username;
        }
    }

    record Secret(String text) {
        @JsonValue
        String masked() {
            return "***";
        }
    }

    interface Shape {}

    static class Round {
        record Circle(int size) implements Shape {}
    }

    static class Angular {
        record Square(int size) implements Shape {}
    }

    @Shared
    public static class Desk {
        @Exposed
        public List<String> find() {
            return new Found();
        }

        @Exposed
        public String charge(Price price) {
            return price.cents + " " + price.currency;
        }

        @Exposed
        public Verdict verdict(boolean accepted) {
            return accepted ? new Accepted("17") : new Declined("17");
        }

        @Exposed
        public Range<Integer> hours(boolean closed) {
            return closed ? Range.closed(8, 10) : Range.open(8, 10);
        }

        @Exposed
        public Shape shape(boolean round) {
            return round ? new Round.Circle(1) : new Angular.Square(1);
        }

        @Exposed
        public Totals totals() {
            return new Totals();
        }

        @Exposed
        public Customer customer() {
            return new Customer();
        }

        @Exposed
        public List<Object> marked() {
            return List.of(new Voyage(), new Door());
        }

        @Exposed
        public Report report() {
            return new Report();
        }

        @Exposed
        public Secret secret() {
            return new Secret("hunter2");
        }

        @Exposed
        public Account account() {
            return new Account();
        }

        @Exposed
        public String logIn(User user) {
            return user.password;
        }

        @Exposed
        public User user() {
            return new User();
        }
    }

    @BeforeAll
    static void start() throws InterruptedException {
        Path[] app = {
            TestApps.of(HttpValuesTest.class),
            TestCluster.locationOf(JsonIgnore.class),
            TestCluster.locationOf(JsonGenerator.class),
            TestCluster.locationOf(JsonSerialize.class),
            TestCluster.locationOf(Range.class)
        };
        cluster = TestCluster.start("HttpValuesTest", ClusterSpec.of(1, List.of(app)));
        web = Web.startWith(cluster, app);
    }

    @Test
    void aListOfTheApplicationsKeepsItsOtherFields() throws Exception {
        assertThat(run("find").text()).as("a list with a total").containsAnyOf("4711", "resultError");
    }

    @Test
    void aMethodReadsTheValueThatWasSentForAConstantField() throws Exception {
        Web.Answer answer = run("charge", Map.of("cents", 500, "currency", "USD"));
        if (answer.status() == 400) {
            assertThat(answer.field("error")).contains("currency");
        } else {
            assertThat(answer.text()).as("what the method read").contains("500 USD");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"verdict", "hours"})
    void resultsThatDifferOnlyInAClassAreToldApart(String method) throws Exception {
        Web.Answer one = run(method, true);
        if (!one.json().has("resultError")) {
            assertThat(run(method, false))
                    .as("two results of different classes")
                    .isNotEqualTo(one);
        }
    }

    @Test
    void aFieldThatIsMarkedJsonIgnoreIsNotSent() throws Exception {
        assertThat(run("user").text())
                .as("a result with an ignored field")
                .containsAnyOf("ada", "resultError")
                .doesNotContain("hunter2");
    }

    @Test
    void jacksonsOtherMarksHideFieldsToo() throws Exception {
        assertThat(run("account").json().get("result"))
                .hasToString(
                        "{\"card\":{\"holder\":\"ada\"},\"cards\":[{\"holder\":\"ada\"}],\"pin\":{\"owner\":\"ada\"},\"visits\":3}");
    }

    @Test
    void aPropertyIsSentIfOnlyAnotherAccessorIsIgnored() throws Exception {
        assertThat(run("totals").json().get("result")).hasToString("{\"byField\":3,\"byGetter\":2,\"readOnly\":1}");
    }

    @Test
    void marksOnGettersAndOverloadedSettersCount() throws Exception {
        assertThat(run("marked").json().get("result"))
                .hasToString("[{\"eta\":\"soon\",\"etd\":\"now\",\"key\":\"v1\"},{\"name\":\"north\"}]");
    }

    @Test
    void aFieldThatItsGetterOrItsSerializerMasksIsSentMasked() throws Exception {
        assertThat(run("customer").json().get("result"))
                .hasToString("{\"card\":\"***er2\",\"codes\":[\"***r2\"],\"fax\":null,\"iban\":\"***r2\",\"id\":7,"
                        + "\"login\":{\"token\":\"***r2\"},\"phone\":\"***2\",\"since\":\"1970-01-01\"}");
    }

    @Test
    void aFieldDoesNotGetTheValueOfAnotherPropertysGetter() throws Exception {
        assertThat(run("report").json().get("result"))
                .hasToString("{\"error\":\"boom\",\"userName\":\"Ann\",\"username\":\"ann1\",\"weight\":10.0}");
    }

    @Test
    void soIsAValueThatItsClassMasks() throws Exception {
        assertThat(run("secret").text()).contains("\"result\":\"***\"");
    }

    @Test
    void anArgumentMayGiveAHiddenFieldAndRepeatAConstant() throws Exception {
        assertThat(run("logIn", Map.of("password", "secret")).field("result")).isEqualTo("secret");
        assertThat(run("charge", Map.of("cents", 5, "currency", "EUR")).field("result"))
                .isEqualTo("5 EUR");
    }

    @Test
    @KnownBug(value = "http-result-lacks-its-class", failsWith = "two results of different classes.*succeeded")
    void resultsOfClassesThatAreDeclaredApartAreToldApart() throws Exception {
        resultsThatDifferOnlyInAClassAreToldApart("shape");
    }

    private static Web.Answer run(String method, Object... arguments) throws Exception {
        return web.run(Web.callOf(Desk.class, "desk", method, arguments));
    }
}
