# Testing every alert rule in every environment

## Problem

Liars, a second cluster and a standby had each broken some rules. Each fix added hand-written cases for the rules that it touched, so the rules that were added later repeated the mistakes.

## Options

| Option | Verdict |
|---|---|
| More cases in `alerts_test.yml` | 21 rules in 7 environments are 147 cases, and nothing notices a missing one |
| A lint that requires `job=` in each selector | It would have found three of the five bugs, and says nothing about votes or ranges |
| Real processes and Prometheus for each rule | The five scripts of that kind take up to 70 s each, because of the rules' `for` |
| Generate promtool's input from a table of faults and a table of environments | Chosen. 31 faults in 7 environments take 15 s on two cores |

The script fails unless the table has a fault for each `alert:` of the file. It takes the liars' metric names and label values from the rules, so a new rule is attacked without a change.
It compares all firing alerts, so each case also shows that no other rule fires, for either cluster. With the rules of 0.4.0, all 31 faults fail.

## Limits

The healthy values of each kind of process are written by hand. The scripts in `tests/regression/engine` check them against real processes for the standby.
A liar that exports new series at every scrape can still grow Prometheus's memory; `sample_limit` bounds only each scrape.
