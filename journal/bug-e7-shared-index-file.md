# E7: two gateways sharing one index file (refuted)

Found by an independent tester (a model) of the network, from the code.

## How it showed

It did not. Two gateways with equal ports and different `--listen-host` do select one default index directory.

## Cause

None: `StreamIndex::create` takes an exclusive `flock` on the directory. At `b1a8ac1` the second gateway exits with 1
and names `--index-directory`.

## Fix

None needed, so there is no cost.

## Tests

`gateway/gateways_share_index_directory`, which passes at `b1a8ac1`.
