# Assertions in consensus, the learner and the session

These modules had three assertions in 9,233 lines, although their headers state invariants. `FENCELINE_CHECK` now guards those that follow from this process's own code. None runs per entry.

| Left unasserted | Why |
|---|---|
| A new round exceeds the last | A twin of the replica can exhaust the rounds |
| An anchor precedes its base | It comes from a peer's certificate |
| A lease has a session; an entry's session is open | A restored checkpoint is a peer's input |
| A recovery's base is not before its checkpoint | It aborted a mutant before that could violate a promise, which the mutants' runner requires |

Invariants over several processes, such as equal answers of correct replicas, remain checks of the simulator.
