package dev.weft.link;

import dev.weft.model.Address;
import dev.weft.net.Network;
import dev.weft.wire.In;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A connection between two processes, which outlives their incarnations. A link uses a {@link Channel} on it, which behaves as a
 * connection of its own would, but opens and ends with no handshake. There is one channel at a time, or two if both ends open one at
 * once. {@link Wire} has the frames.
 */
final class Trunk implements Network.Receiver {
    private static final String RELEASED = "the other end has ended the link";

    private final Trunks trunks;
    private final List<Channel> channels = new ArrayList<>(1);
    private Network.@Nullable Connection connection;

    /** Where the other process listens. An end that was dialled knows that from the first frame on. */
    private @Nullable Address address;

    private boolean isOpen;
    private boolean isClosed;

    /** The dialler's channels have odd numbers, and the other end's even ones. */
    private long nextNumber;

    private long newestOfOtherEnd;

    /** The next frame is the first of that channel. */
    private boolean isArriving;

    /** The channels that frames belong to until the next ON, in each direction. */
    private @Nullable Channel sending;

    private @Nullable Channel receiving;

    private Trunk(Trunks trunks, long firstNumber) {
        this.trunks = trunks;
        this.nextNumber = firstNumber;
    }

    static Trunk accepted(Trunks trunks, Network.Connection connection) {
        Trunk trunk = new Trunk(trunks, 2);
        trunk.connection = connection;
        trunk.isOpen = true;
        return trunk;
    }

    static Trunk dialled(Trunks trunks, Network network, Address to, @Nullable Address from) {
        Trunk trunk = new Trunk(trunks, 1);
        trunk.address = to;
        trunk.connection = network.connect(to, trunk);
        if (from != null) {
            trunk.connection().send(out -> out.u8(Wire.FROM).string(from.host()).varint(from.port()));
        }
        return trunk;
    }

    @Nullable
    Address address() {
        return address;
    }

    boolean isDelivered() {
        return connection().isDelivered();
    }

    Channel open(Network.Receiver receiver) {
        Channel channel = add(0);
        channel.receiver = receiver;
        return channel;
    }

    /** It must have no channel. */
    void close() {
        isClosed = true;
        connection().close();
        trunks.closed(this);
    }

    @Override
    public void reached() {
        trunks.reached(this);
        List.copyOf(channels).forEach(channel -> channel.receiver().reached());
    }

    @Override
    public void opened() {
        isOpen = true;
        trunks.opened(this);
        List.copyOf(channels).forEach(channel -> channel.receiver().opened());
    }

    @Override
    public void received(In frame) {
        int first = frame.remaining() == 0 ? 0 : frame.array()[frame.position()];
        if ((first & ~Wire.LANE_MASK) == Wire.FROM) {
            steer(frame);
        } else if (receiving != null) {
            receiving.receiver().received(frame);
        } else if (isArriving) {
            isArriving = false;
            Channel channel = add(newestOfOtherEnd);
            receiving = channel;
            channel.receiver = trunks.receiverFor(channel);
            channel.receiver.received(frame);
        } else if (newestOfOtherEnd == 0 && nextNumber == 2) {
            close(); // it is no member's link
        }
    }

    @Override
    public void closed(String reason) {
        isClosed = true;
        trunks.closed(this);
        while (!channels.isEmpty()) {
            Channel channel = channels.getFirst();
            remove(channel);
            channel.receiver().closed(reason);
        }
    }

    private void steer(In frame) {
        switch (frame.u8()) {
            case Wire.FROM -> address = new Address(frame.string(), frame.count());
            case Wire.ON -> switched(frame.varint());
            case Wire.OFF -> ended(find(frame.varint()));
            default -> throw new IllegalStateException(address + " sent a frame of no known kind");
        }
    }

    private void switched(long number) {
        receiving = find(number);
        if (number % 2 != nextNumber % 2 && number > newestOfOtherEnd) {
            newestOfOtherEnd = number;
            isArriving = true;
        }
    }

    private void ended(@Nullable Channel channel) {
        if (channel != null) {
            remove(channel);
            restIfUnused();
            channel.receiver().closed(RELEASED);
        }
    }

    private void switchTo(Channel channel) {
        if (channel.number == 0) {
            channel.number = nextNumber;
            nextNumber += 2;
        }
        sending = channel;
        connection().send(out -> out.u8(Wire.ON).varint(channel.number));
    }

    private @Nullable Channel find(long number) {
        return channels.stream()
                .filter(channel -> channel.number == number && number != 0)
                .findAny()
                .orElse(null);
    }

    private Channel add(long number) {
        trunks.taken(this);
        Channel channel = new Channel(number);
        channels.add(channel);
        return channel;
    }

    private void remove(Channel channel) {
        channel.hasEnded = true;
        channels.remove(channel);
        sending = sending == channel ? null : sending;
        receiving = receiving == channel ? null : receiving;
    }

    private void restIfUnused() {
        if (channels.isEmpty() && isOpen && address != null) {
            trunks.rest(this, address);
        } else if (channels.isEmpty()) {
            close();
        }
    }

    private Network.Connection connection() {
        return Objects.requireNonNull(connection);
    }

    /** One link's use of the trunk. Frames that come for it after its end are dropped. */
    final class Channel implements Network.Connection {
        /** 0 until it has sent a frame, if this end has opened it. */
        private long number;

        private Network.@Nullable Receiver receiver;
        private boolean hasEnded;

        private Channel(long number) {
            this.number = number;
        }

        /** Whether the trunk's handshake is over. A channel that begins after that hears neither {@code reached} nor {@code opened}. */
        boolean isOpen() {
            return isOpen;
        }

        @Override
        public void send(byte[] frame, int offset, int length) {
            if (!hasEnded) {
                if (sending != this) {
                    switchTo(this);
                }
                connection().send(frame, offset, length);
            }
        }

        @Override
        public boolean isDelivered() {
            return connection().isDelivered();
        }

        @Override
        public long deliveries() {
            return connection().deliveries();
        }

        /** Gives up the trunk too, unless another channel uses it. */
        @Override
        public void close() {
            if (!hasEnded && !isClosed && channels.size() == 1) {
                remove(this);
                Trunk.this.close();
            }
            release();
        }

        /** As {@link #close}, but the trunk stays for the next link between the two processes. */
        void release() {
            if (!hasEnded) {
                remove(this);
                if (!isClosed) {
                    connection().send(out -> out.u8(Wire.OFF).varint(number));
                    restIfUnused();
                }
            }
        }

        private Network.Receiver receiver() {
            return Objects.requireNonNull(receiver);
        }
    }
}
