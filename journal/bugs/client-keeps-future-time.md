# A client kept a timestamp that servers ignored

Found by an independent tester (a model).

**Symptom.** After one response from a clock 240 s ahead, a mount's outputs were older than their inputs for minutes.

**Cause.** The client dropped its causal time once it led by 5 minutes, but servers ignore it from 1 minute.

**Fix.** Both limits are 1 minute.

**Test.** `RouterTest.ForgetsAnObservedTimeThatServersIgnore`.

**Cost.** None.
