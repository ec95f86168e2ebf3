package dev.weft.member;

import dev.weft.link.Links;
import dev.weft.membership.Membership;
import dev.weft.membership.View;
import dev.weft.objects.KnownClasses;

/**
 * Sends a node's {@link KnownClasses} to each node that it meets. The list is queued ahead of any shard that it gives that node.
 * It waits for the meeting, since a joiner that all nodes dialled at once would lose its lease in the handshakes.
 */
final class ClassLists {
    private ClassLists() {}

    static void exchange(Membership membership, Links links, KnownClasses known) {
        links.handle(Links.Lane.OPERATIONS, (_, list) -> {
            if (known.hear(list)) {
                Thread.ofPlatform().daemon().name("weft-classes").start(known::learn);
            }
        });
        links.onMeeting(peer -> {
            View.Member member = membership.view().member(peer);
            if (known != KnownClasses.NONE && (member == null || member.isNode())) {
                links.send(peer, Links.Lane.OPERATIONS, known::tell);
            }
        });
    }
}
