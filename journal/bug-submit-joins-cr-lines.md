# `submit` delivered a file with CR line ends as one order

Found by an independent tester (a model) of the clients.

**Symptom.** A CR file with a final LF became one order, and a blank line that ended in CR CR LF became the order "\r". The exit code was 0.

**Cause.** The check for CR ran only on a first line without any LF.

**Fix.** Without `--binary`, a line that still holds a CR after its line end is removed is rejected. A line of only a form feed, a Ctrl-Z or a no-break space is still an order.

**Cost.** An order with a CR inside it needs `--binary`.

**Tests.** `library/submit_joins_cr_lines`.
