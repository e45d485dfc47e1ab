// Blocks all signals of the calling thread during its lifetime. A thread or process that is created
// meanwhile inherits that mask, and so runs no signal handler.
#pragma once

#include <pthread.h>

#include <csignal>

namespace fenceline {

class SignalBlocker {
 public:
  SignalBlocker() {
    sigset_t all_signals{};
    ::sigfillset(&all_signals);
    ::pthread_sigmask(SIG_SETMASK, &all_signals, &original_mask_);
  }
  SignalBlocker(const SignalBlocker&) = delete;
  SignalBlocker& operator=(const SignalBlocker&) = delete;
  ~SignalBlocker() { ::pthread_sigmask(SIG_SETMASK, &original_mask_, nullptr); }

 private:
  sigset_t original_mask_{};
};

}  // namespace fenceline
