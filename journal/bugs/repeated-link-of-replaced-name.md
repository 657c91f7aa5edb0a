# A successor gave wrong errors for the `link` of a replaced name

**Found by** an independent tester (a model).

**Symptoms.** If the daemon was killed just before its reply, `link` gave `ENOENT` for a name that always existed. After two replacements, it created its name and gave `EIO`.

**Causes.** The refusal of the source was saved, so the successor took the same upcall for the kernel's second attempt. In the other case it inherited the result of the
[replacement's link](link-of-replaced-name.md), and replied with those attributes. The kernel refuses another file type.

**Fix.** The error of a `LINK` is saved in the same commit as the refusal, and a successor only sends it. An inherited result for another object gets the reply that the predecessor would have sent.
If the replaced object has been freed by then, the call gives `EIO`.

**Tests.** `RefusedLinkIsRepeatedByTheKernel`, `LinkOfAReplacementWithAnotherFileTypeSucceeds`.
