# A gateway with a blocked main thread was healthy

Found by an independent tester (a model) of the gateway.

## How it showed

The read of `gateway.toml` blocked at SIGHUP. No login was answered, and `/health` stayed at 200, also after all replicas were killed.

## Cause

The main thread accepts logins, reloads them and runs `ClusterProbe`. `/health` checked only the workers, and used the probe's last result.

## Fix

`/health` fails if the main thread has not polled for 2 s, as for a worker. A blocked reload still delays logins.

## Cost

A reload that takes over 2 s causes a 503.

## Test

`gateway/blocked_main_thread_reports_healthy`, which fails at `e5bb0ec`.
