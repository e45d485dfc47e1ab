# The rerun of a large numbered `submit` timed out on a healthy cluster

Found by an independent tester (a model) of the clients.

**Symptom.** With replicas 40 ms away, the rerun of 400,000 lines failed after `--timeout 10` each time, and advised checking that the cluster was running.

**Cause.** No line gets its outcome until all delivered orders are read, and `submit` counted only outcomes as progress.

**Fix.** A rise of `Client::get_loaded_order_count` is progress too. The rerun took 26 s on a loaded machine. The read is not faster, and in C++ and Python a repeated
order is still reported as unknown after its own timeout, and resolved later.

**Cost.** None.

**Tests.** `library/submit_rerun_times_out_without_outage`.
