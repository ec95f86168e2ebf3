package dev.weft.membership;

import dev.weft.loop.Loop;
import dev.weft.model.Address;
import dev.weft.model.ThreadId;
import dev.weft.net.Network;
import java.util.List;
import java.util.random.RandomGenerator;

/** A member's side of the protocol. Not yet implemented. */
@SuppressWarnings("DoNotCallSuggester")
public final class MembershipClient implements Membership {
    public MembershipClient(
            Loop loop,
            Network network,
            List<Address> controllers,
            Profile profile,
            NodeMemory memory,
            Processes processes,
            RandomGenerator random) {}

    public void start() {
        throw new UnsupportedOperationException();
    }

    public void leave(boolean threadsAbroad, Runnable done) {
        throw new UnsupportedOperationException();
    }

    public String waitingFor() {
        throw new UnsupportedOperationException();
    }

    @Override
    public long self() {
        return 0;
    }

    @Override
    public View view() {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean leased() {
        return false;
    }

    @Override
    public void listen(Listener listener) {}

    @Override
    public void catchUp(long epoch) {}

    @Override
    public void complain(long peer) {}

    @Override
    public void suspect(long peer) {}

    @Override
    public void condemn(ThreadId thread, String reason) {}

    @Override
    public void report(long epoch, List<View.Stuck> stuck) {}

    @Override
    public void place(byte[] report) {}
}
