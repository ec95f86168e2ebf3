package dev.weft.sim.bank;

import dev.weft.membership.protocol.Encodings;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.List;

/** A shared object's state: the transfers that have been booked in it, and the notes that calls have left without the monitor. */
final class Account {
    static final long BOOKINGS = 1;
    static final long NOTES = 2;

    static final int FORMAT = 9;

    long balance;
    List<Long> transfers = new ArrayList<>();
    List<Long> notes = new ArrayList<>();

    static Account read(byte[] state) {
        In in = new In(state, 1, state.length - 1);
        Account account = new Account();
        account.balance = in.i64();
        account.transfers.addAll(Encodings.numbers(in));
        account.notes.addAll(Encodings.numbers(in));
        return account;
    }

    byte[] toBytes() {
        Out out = new Out().u8(FORMAT).i64(balance);
        Encodings.numbers(out, transfers);
        Encodings.numbers(out, notes);
        return out.toBytes();
    }

    Account take(Account from, long fields) {
        if ((fields & BOOKINGS) != 0) {
            balance = from.balance;
            transfers = from.transfers;
        }
        if ((fields & NOTES) != 0) {
            notes = from.notes;
        }
        return this;
    }
}
