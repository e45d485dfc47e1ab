"""The thread that sends a blocking client's accepted orders between the application's calls."""

import atexit
import multiprocessing
import threading
import time
import weakref

from fenceline import _native
from fenceline._drivers import wait_for_poller
from fenceline._refusal_reporter import RefusalReporter

# The pause between two polls, which leaves the lock and the GIL to a busy application.
MIN_SLEEP_SECONDS = 0.001
# A call of the application can shorten the poller's timeout while the thread sleeps.
MAX_SLEEP_SECONDS = 0.01
# The thread outlasts the last pending order by this time, so a busy client does not restart it.
IDLE_TIMEOUT_SECONDS = 0.1
# Twice the longest recovery. A client without a timeout must not keep a program from ending.
MAX_EXIT_TIMEOUT_SECONDS = 10.0


class _PollerThread(threading.Thread):
    """Its type tells it from the application's threads."""


def _is_program_ending() -> bool:
    """Whether the interpreter waits for no thread of the application any more."""
    main_thread = threading.main_thread()
    if main_thread.is_alive():
        return False
    # After its script, the main thread runs only handlers.
    return threading.current_thread() is main_thread or all(
        thread.daemon or thread is main_thread or isinstance(thread, _PollerThread)
        for thread in threading.enumerate()
    )


# They poll during the application's exit handlers, until `_final_wait_started` is set.
_exit_threads: list[_PollerThread] = []
_final_wait_started = threading.Event()


def _join_exit_threads() -> None:
    _final_wait_started.set()
    for thread in _exit_threads:
        thread.join()


if _is_program_ending():
    # An exit handler that is registered now may never run.
    _final_wait_started.set()
else:
    # Handlers run in reverse order, and the first finalizer registers that of all finalizers. Those
    # log the pending orders, so they must run after the wait.
    weakref.finalize(_final_wait_started, lambda: None).detach()
    atexit.register(_join_exit_threads)


class BackgroundPoller:
    """Polls while `client` has pending orders, and runs no callback of the application.

    An idle client is not polled, so the lease of an application that hangs still expires.

    The end of the program waits for the first outcome of each order, for at most `exit_timeout` or
    MAX_EXIT_TIMEOUT_SECONDS, and logs what remains. The thread does that, and is no daemon. The
    interpreter does not join a thread that starts later, so this module's exit handler does. Where
    that handler cannot, start_polling waits itself.
    """

    def __init__(
        self,
        poller: _native.Poller,
        client: _native.Client,
        lock: threading.RLock,
        exit_timeout: float,
        refusal_reporter: RefusalReporter,
    ) -> None:
        """The application's thread holds `lock` while it polls or waits for a poll's effect."""
        self._poller = poller
        self._client = client
        self._lock = lock
        self._exit_timeout = min(exit_timeout, MAX_EXIT_TIMEOUT_SECONDS)
        # It must outlive the polls, even if the application has dropped its client.
        self._refusal_reporter = refusal_reporter
        self._is_thread_polling = False
        # The thread sets it without the lock.
        self._is_exiting = False
        self._has_exit_thread = False

    def start_polling(self) -> None:
        """Must follow each accepted order for whose outcome the caller does not wait."""
        with self._lock:
            if self._is_thread_polling and not self._is_exiting:
                return
            if not (self._is_exiting or _is_program_ending()):
                _PollerThread(target=self._run, name="fenceline-client", daemon=False).start()
                self._is_thread_polling = True
            # A daemon thread that kept submitting would prolong a running wait to its timeout.
            elif self._is_thread_polling or not self._defer_exit_wait():
                self._finish_orders()

    def _defer_exit_wait(self) -> bool:
        """Returns whether _join_exit_threads will wait for the pending orders."""
        # A child of `multiprocessing` runs no exit handlers.
        if _final_wait_started.is_set() or multiprocessing.parent_process() is not None:
            return False
        if not self._has_exit_thread:
            thread = _PollerThread(target=self._run_at_exit, name="fenceline-client", daemon=True)
            try:
                thread.start()
            except RuntimeError:  # Python 3.12 starts no thread during the exit.
                return False
            _exit_threads.append(thread)
            self._has_exit_thread = True
        return not _final_wait_started.is_set()

    def _run_at_exit(self) -> None:
        while not _final_wait_started.wait(MIN_SLEEP_SECONDS):
            if self._client.get_pending_count() > 0:
                self._poll_once()
        self._finish_orders()

    def _run(self) -> None:
        idle_deadline = 0.0
        while True:
            time.sleep(MIN_SLEEP_SECONDS)
            if _is_program_ending():
                break
            if self._client.get_pending_count() > 0:
                idle_deadline = time.monotonic() + IDLE_TIMEOUT_SECONDS
                self._poll_once()
            elif time.monotonic() >= idle_deadline and self._lock.acquire(blocking=False):
                try:
                    if self._client.get_pending_count() == 0:
                        self._is_thread_polling = False
                        return
                finally:
                    self._lock.release()
        self._is_exiting = True
        self._finish_orders()
        self._is_thread_polling = False

    def _finish_orders(self) -> None:
        deadline = time.monotonic() + self._exit_timeout
        while self._client.get_pending_count() > self._client.unknown_order_count:
            if time.monotonic() >= deadline:
                self._exit_timeout = 0.0
                break
            self._poll_once()
        # A child of `multiprocessing` runs no exit handlers.
        self._refusal_reporter.log_failures()

    def _poll_once(self) -> None:
        # A daemon thread can hold the lock beyond the end of the program. It then polls itself.
        if not self._lock.acquire(timeout=MAX_SLEEP_SECONDS):
            return
        try:
            self._poller.poll()
            timeout = min(self._poller.get_timeout(), MAX_SLEEP_SECONDS)
        finally:
            self._lock.release()
        if self._client.get_pending_count() > 0:
            wait_for_poller(self._poller, timeout)
