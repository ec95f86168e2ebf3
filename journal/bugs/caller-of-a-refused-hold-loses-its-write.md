# The unwound caller of a refused hold lost its next write

Find `chain/01`, new since 0.5.0. A model's test found it.

**How it showed.** A method had a part in a local, and called an object on another node. That called back, and the callback's hold removed the part and was refused.
The method then changed the part and returned, and the write was nowhere.

**Cause.** Two exemptions met. The parts were not claimed before an undoing if all frames were unwound, since those are judged by their values. But the saver's frames are never judged.

**Fix.** The saver's frames count, unwound or not (`Restorer.anyMayGoOnWithStalePart`). The write is then refused, as in 0.5.0.

**Test.** `UnseenPartsTest.theCallerOfARefusedHoldLosesNoWrite`, which got "returned 5" before.

**Cost.** One walk of the state in such an undoing.
