package dev.weft.member;

import dev.weft.link.Links;
import dev.weft.membership.Membership;
import dev.weft.membership.View;
import dev.weft.objects.KnownClasses;

/** Sends a node's {@link KnownClasses} to each node that it meets. The list is queued ahead of any shard that it gives that node. */
final class ClassLists implements Membership.Listener {
    private final Membership membership;
    private final Links links;
    private final KnownClasses known;

    ClassLists(Membership membership, Links links, KnownClasses known) {
        this.membership = membership;
        this.links = links;
        this.known = known;
        links.handle(Links.Lane.OPERATIONS, (_, list) -> {
            if (known.hear(list)) {
                Thread.ofPlatform().daemon().name("weft-classes").start(known::learn);
            }
        });
    }

    @Override
    public void joined() {
        membership.view().members().forEach(this::tell);
    }

    @Override
    public void viewChanged(View before, View now) {
        now.members().stream()
                .filter(member -> before.member(member.incarnation()) == null)
                .forEach(this::tell);
    }

    private void tell(View.Member member) {
        if (known != KnownClasses.NONE && member.isNode() && member.incarnation() != membership.self()) {
            links.send(member.incarnation(), Links.Lane.OPERATIONS, known::tell);
        }
    }
}
