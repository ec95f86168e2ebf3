package dev.weft.cli.admin;

import dev.weft.RefusedError;
import dev.weft.ThreadFailedError;
import dev.weft.cli.common.Console;
import dev.weft.cli.common.Hosts;
import dev.weft.cli.common.Serving;
import dev.weft.config.ClusterConfig;
import dev.weft.local.UserError;
import dev.weft.loop.JvmExit;
import dev.weft.member.Member;
import dev.weft.member.MemberOptions;
import dev.weft.membership.client.Admin;
import dev.weft.model.Address;
import dev.weft.thread.ObjectViews;
import dev.weft.thread.SavedStates;
import dev.weft.thread.ThreadRuntime;
import dev.weft.weave.AppCode;
import java.time.Duration;
import java.util.function.Function;

/** A command as a client of the cluster, with no application of its own. */
final class Tool implements AutoCloseable {
    /** How long a command waits for the controllers to answer. */
    static final Duration ANSWER_LIMIT = Duration.ofSeconds(10);

    private static final Duration JOIN_LIMIT = Duration.ofSeconds(30);
    private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);
    private static final int TRIES = 30;

    private final ClusterConfig config;
    private final Member member;

    /** Work that a failure in the cluster may break off, and that can start again. */
    interface Attempt<T, E extends Exception> {
        T run() throws E;
    }

    private Tool(ClusterConfig config, Member member) {
        this.config = config;
        this.member = member;
    }

    static Tool join(ClusterConfig config, String name) {
        Address address = new Address(Hosts.facing(config), 0);
        MemberOptions options = MemberOptions.client(
                config,
                name,
                Hosts.defaultMachine(address.host()),
                address,
                new AppCode(Tool.class.getClassLoader(), ""));
        Member member = Serving.start(name, () -> Member.start(options));
        JvmExit.add(member::close);
        return Serving.start(name, () -> {
            member.awaitJoined(JOIN_LIMIT);
            return new Tool(config, member);
        });
    }

    ThreadRuntime threads() {
        return member.threads();
    }

    SavedStates states() {
        return new SavedStates(threads());
    }

    <T> T viewing(Function<ObjectViews, T> look) throws InterruptedException {
        return looking(() -> look.apply(new ObjectViews(threads())));
    }

    /** As {@link #retrying}, for a question to a member. It gives up once the controllers are silent too. */
    <T> T asking(Function<ThreadRuntime, T> question) throws InterruptedException {
        return retrying(() -> {
            try {
                return question.apply(threads());
            } catch (ThreadFailedError e) {
                try (Admin admin = Admin.connect(config)) {
                    var _ = admin.view(ANSWER_LIMIT);
                }
                throw e;
            }
        });
    }

    /** As {@link #retrying}, for a use of {@link ObjectViews}. */
    static <T> T looking(Attempt<T, RuntimeException> look) throws InterruptedException {
        try {
            return retrying(look);
        } catch (IllegalArgumentException | RefusedError e) {
            throw new UserError(Console.plain(String.valueOf(e.getMessage())), e);
        }
    }

    static <T, E extends Exception> T retrying(Attempt<T, E> attempt) throws E, InterruptedException {
        for (int tries = 1; ; tries++) {
            try {
                return attempt.run();
            } catch (ThreadFailedError e) {
                if (tries == TRIES) {
                    throw new UserError(e.getMessage() + "; try again once `weft status` says that it is ready", e);
                }
                Console.say(e.getMessage() + "; trying again");
                Thread.sleep(RETRY_PAUSE);
            }
        }
    }

    @Override
    public void close() {
        member.close();
    }
}
