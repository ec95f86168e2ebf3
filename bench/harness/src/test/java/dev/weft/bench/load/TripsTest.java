package dev.weft.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TripsTest {
    private static final Region REGION = new Region(3, 14_000);

    private static List<Trip> draw(Profile profile, int driver, int drivers, int count) {
        Trips trips = new Trips(
                new Setup(profile, REGION, driver, drivers, List.of(), false, false), new SplittableRandom(1));
        return Stream.generate(trips::next).limit(count).toList();
    }

    @Test
    void plansVisitFiveToEightObjectsInTierOrder() {
        List<Trip> trips = draw(Profile.PLAN, 0, 1, 40_000);
        Map<Integer, Long> lengths = trips.stream()
                .collect(Collectors.groupingBy(trip -> 1 + trip.facilities().length, Collectors.counting()));
        assertThat(lengths).containsOnlyKeys(5, 6, 7, 8);
        assertThat(lengths.values()).allSatisfy(count -> assertThat(count).isCloseTo(10_000, within(400L)));
        assertThat(trips.stream().filter(Trip::callsBack).count()).isCloseTo(24_000, within(400L));
        for (Trip trip : trips) {
            assertThat(trip.shipment() - REGION.first()).isBetween(0, 6_999);
            for (int tier = 0; tier < trip.facilities().length; tier++) {
                assertThat((trip.facilities()[tier] - REGION.first() - 7_000) / 1_000)
                        .isEqualTo(tier);
            }
        }
    }

    @Test
    void theHottestFacilityGetsItsZipfShare() {
        // 1 / sum(k^-θ) over 1,000 ranks.
        assertThat(shareOfHottest(Profile.HOT)).isCloseTo(0.1294, within(0.005));
        assertThat(shareOfHottest(Profile.PLAN)).isCloseTo(0.0265, within(0.002));
    }

    private static double shareOfHottest(Profile profile) {
        return draw(profile, 0, 1, 100_000).stream()
                        .filter(trip -> trip.facilities()[0] == REGION.first() + 7_000)
                        .count()
                / 100_000.0;
    }

    @Test
    void peakNeverPlansAShipmentTwiceAtOnce() {
        assertThat(Stream.concat(draw(Profile.PEAK, 0, 2, 3_000).stream(), draw(Profile.PEAK, 1, 2, 3_000).stream()))
                .allMatch(trip -> !trip.holdsFacilities() && trip.quote() >= REGION.first())
                .extracting(Trip::shipment)
                .doesNotHaveDuplicates();
    }
}
