# Reports lost a dead node, and mixed up namesakes (fixed)

**How it showed.** A killed node's row and its `weft_member_up` vanished, while a retired node stayed "down". When a client left, its namesake took over its series.

**Cause.** "Down" was guessed from the latest evictions, which forget a node and say nothing of drains. A client's label depended on who else was there.

**Fix.** The controllers' status names the absent nodes, from the shard map. Every client's series has its incarnation as a label. Remembering labels in
the console would not do, since two consoles would disagree.

**Tests.** `WebPageTest.aDeadNodeIsDownUntilItIsRetired` and `HttpApiTest.aClientKeepsItsSeriesWhenItsNamesakeLeaves`.
