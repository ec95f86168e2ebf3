package dev.weft.sim.check;

import dev.weft.sim.load.Observer;
import dev.weft.sim.load.Place;
import dev.weft.sim.load.Step;
import dev.weft.sim.world.Timeline;
import java.util.HashMap;
import java.util.Map;

/** Each later hold of a monitor has a larger fencing token, and one hold has one. */
public final class TokensRise implements Observer {
    private record Token(Step hold, long value) {}

    private final Timeline timeline;
    private final Map<Integer, Token> last = new HashMap<>();

    public TokensRise(Timeline timeline) {
        this.timeline = timeline;
    }

    @Override
    public void token(Step hold, Place place, long token) {
        Token before = place.isLive() ? last.put(hold.object, new Token(hold, token)) : null;
        if (before != null && (before.hold == hold ? before.value != token : before.value >= token)) {
            timeline.fail("Tokens", hold + " has token " + token + " after " + before.hold + " had " + before.value);
        }
    }
}
