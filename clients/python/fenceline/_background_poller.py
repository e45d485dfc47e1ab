"""The thread that sends a blocking client's accepted orders between the application's calls."""

import math
import select
import threading
import time
from contextlib import suppress

from fenceline import _native
from fenceline._refusal_reporter import RefusalReporter
from fenceline.errors import FencelineError

# The pause between two polls, which leaves the lock and the GIL to a busy application.
MIN_SLEEP_SECONDS = 0.001
# A call of the application can shorten the poller's timeout while the thread sleeps.
MAX_SLEEP_SECONDS = 0.01
# The thread outlasts the last pending order by this time, so a busy client does not restart it.
IDLE_TIMEOUT_SECONDS = 0.1
# Twice the longest recovery. A client without a timeout must not keep a program from ending.
MAX_EXIT_TIMEOUT_SECONDS = 10.0


class BackgroundPoller:
    """Polls while `client` has pending orders, and runs no callback of the application.

    An idle client is not polled, so the lease of an application that hangs still expires. The
    thread is no daemon: after the main thread has ended, the interpreter waits for the first
    outcome of each order, for at most `exit_timeout` or MAX_EXIT_TIMEOUT_SECONDS.
    """

    def __init__(
        self,
        poller: _native.Poller,
        client: _native.Client,
        lock: threading.RLock,
        exit_timeout: float,
        refusal_reporter: RefusalReporter | None,
    ) -> None:
        """The application's thread holds `lock` while it polls or waits for a poll's effect."""
        self._poller = poller
        self._client = client
        self._lock = lock
        self._exit_timeout = min(exit_timeout, MAX_EXIT_TIMEOUT_SECONDS)
        # It must outlive the polls, even if the application has dropped its client.
        self._refusal_reporter = refusal_reporter
        self._thread: threading.Thread | None = None
        self._is_stopped = False

    def start_polling(self) -> None:
        """Must follow each accepted order for whose outcome the caller does not wait."""
        with self._lock:
            if self._thread is None:
                thread = threading.Thread(target=self._run, name="fenceline-client", daemon=False)
                thread.start()
                self._thread = thread

    def stop_polling(self) -> None:
        """After the return, the thread no longer uses the client."""
        self._is_stopped = True
        # A forked child has no such thread, and can have inherited the lock in the acquired state.
        with suppress(FencelineError):
            self._poller.validate_process()
            with self._lock:
                self._thread = None

    def _run(self) -> None:
        selector = select.poll()
        selector.register(self._poller.get_descriptor(), select.POLLIN)
        idle_deadline, exit_deadline = 0.0, math.inf
        while True:
            time.sleep(MIN_SLEEP_SECONDS)
            with self._lock:
                now = time.monotonic()
                pending_count = 0 if self._is_stopped else self._client.get_pending_count()
                if not threading.main_thread().is_alive():
                    exit_deadline = min(exit_deadline, now + self._exit_timeout)
                    if now >= exit_deadline or pending_count <= self._client.unknown_order_count:
                        pending_count, idle_deadline = 0, now
                if pending_count > 0:
                    idle_deadline = now + IDLE_TIMEOUT_SECONDS
                    self._poller.poll()
                    timeout = min(self._poller.get_timeout(), MAX_SLEEP_SECONDS)
                elif self._is_stopped or now >= idle_deadline:
                    self._thread = None
                    # A child of `multiprocessing` runs no exit handlers.
                    if self._refusal_reporter is not None and exit_deadline < math.inf:
                        self._refusal_reporter.log_refusal()
                    return
                else:
                    continue
            selector.poll(1000 * timeout)
