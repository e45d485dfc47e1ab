# `status` could not reach a server of the next release

Found when format 8 began: `upgrade/rolling_upgrade` failed with every upgraded node shown as down.

**Cause.** A command's links spoke only the previous release's format. For 0.4.0 that was also its own, which hid the gap. From 0.5.0 on, the next
release no longer speaks it.

**Fix.** The status request and the list of readers never change, so their links offer both formats. The recovery commands negotiate the format.
The other commands still need the servers' release or a later one.
