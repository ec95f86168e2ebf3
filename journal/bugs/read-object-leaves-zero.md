# A readObject that threw left a transient field at zero

Find `read-object`, by a model's test.

**How it showed.** `amount = Integer.parseInt(text)` threw on the saved "1,200". The object loaded, and answered 0.

**Cause.** A load goes on after such a throw, since refusing it [would lose the object](initialiser-throws-at-load.md). Nothing marked the fields that were still unset.

**Fix.** `UnsetFields` marks them, and woven code throws on reading one until it is assigned. The saved fields stay usable. The same goes for a field whose initialiser fails.
Trying the hook at each save would repeat its effects, and does nothing for stored states or an edited hook. Saving the field as a fallback would store what `transient` is there to keep out.

**Test.** `ReloadingTest.aReadObjectThatThrowsGivesNoWrongAnswer`.

**Cost.** A test of a static flag at each use of a transient field, outside classes that write themselves. A field that the hook both finishes and reads is marked too.

**Limit.** Which fields the hook uses is read from its code and what that names. One that it sets by reflection, or that other code reads so, is null or zero as before.
