# `export` omitted a warning, and left line separators in CSV

Suspected by a reviewer (a model). The CSV case was reproduced on release 0.4.0, and the warning follows from its code.

**Symptom.** A payload with U+0085, U+2028 or U+2029 before `=` split its row for readers that end lines there. `export --until` from one node printed no warning.

**Cause.** The test for control characters looked at bytes. A read that passed `--until` counted as complete, although a minority can hold an abandoned generation.

**Fix.** Such payloads go into `payload_base64`. The warning depends only on the nodes that were read.

**Cost.** None.

**Tests.** `history/export_of_minority_warns`.
