# `status` tolerated two replica failures that halted trading

Found by an independent tester (a model) of the operator's tools.

## How it showed

One replica was cut from two others. `status` reported two tolerable replica failures, and no order committed after the
other two had been stopped.

## Cause

`status` counted every committing node as a whole spare, whatever its links.

## Fix

Replicas export `node_link_up` for each peer. `status` lists the witness quorums whose members reach each other and one
memory majority, and reports the largest number of failures that always leaves one.

## Options and remainders

A single replica's `tolerable_failures` metric still describes only its own links. Links between memory nodes are not
counted, because trading does not need them.

## Cost

One metric sample per link. The count is conservative: a leader that reaches two followers can trade without a link
between them.

## Tests

`FailureToleranceTest.*` and the regression test `admin/status_overcounts_partial_partition`.
