# A part that only a `catch` used outlived an undoing

Find `chain/02`, new since 0.5.0. A model's test found it.

**How it showed.** A call went on with a booking that an undoing had replaced, and its handler gave back the undone 25 pallets in place of 5.

**Cause.** The weaver marks a call site as holding no part if its only live objects are the weaver's own. It looked for a local's loads from after the call's last instruction.
If the call ended its `try`, that was outside the handler's range, so it found none, and "all of them are the weaver's" was true.

**Fix.** The search begins at the call (`UnwindSites.holdsNoPart`). The other users of `Listing.loadsAfter` begin at a store, which throws nothing, so they are right.

**Test.** `UnseenPartsTest.aPartThatOnlyAHandlerUsesCounts`, which ended with 120 free before.

**Cost.** Such a call is judged by its marks if it has not unwound, and so may fail, as in 0.5.0.
