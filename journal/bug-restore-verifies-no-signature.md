# `restore` verified no signature

Suspected by a reviewer (a model) from the code, and reproduced on release 0.4.0 with the script below.

**Symptom.** `restore` accepted a backup whose checkpoints no known replica had signed.

**Cause.** Only `verify` checked signatures.

**Fix.** Both use `SignatureCheck`. `--skip-signature-check` overrides the refusal, for a backup whose signers were replaced while `operator-log` is lost.
The batches after the last checkpoint, and a generation's first checkpoint, have no signature to check.

**Cost.** Three signature checks for each checkpoint.

**Tests.** `history/restore_checks_keys`.
