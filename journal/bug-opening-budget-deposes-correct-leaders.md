# The opening budget deposed correct leaders

Found by an independent tester (a model) of [the fix of C15](bug-c15-slow-leaders-in-a-row.md).

## How it showed

With a tail of 24 MB and links of 60 Mbit/s, the first acknowledgment took 12 s. Release 0.2.0 needed 4 s.

## Cause

f terms shared a budget of 1.6 s, whatever the rate of the copy, and each successor copied the tail from its start.

## Fix

A follower knows the size of the tail that it has signed. It lets a copy take 4.6 s while the bytes so far show that it
will end by then.

## Cost

A liar that stays on course and stops just before the end holds its term for that long.

## Tests

`TailCopyScenario.LeaderWhoseCopyFits*` and the regression test `replicas/opening_budget_deposes_correct_leaders`.
