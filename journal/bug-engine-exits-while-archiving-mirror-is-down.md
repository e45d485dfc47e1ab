# An engine exited while the archive's mirror was down

**Found by** an independent tester (a model).

**How it showed.** A copy that was behind retention exited with `UNAVAILABLE` after the archiving mirror had been down for 5 s.

**Cause.** It treated that error of its subscriber as final, although the error says to try again.

**Fix.** It logs the cause and connects again at the same position.

**Cost.** None.

**Test.** `engine/engine_exits_while_archiving_mirror_is_down`.
