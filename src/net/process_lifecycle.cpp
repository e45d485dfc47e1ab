#include "net/process_lifecycle.h"

#include <pthread.h>

#include <cstdlib>

#include "base/check.h"

namespace fenceline::net {
namespace {

// Rounds hold it as readers. Unlike std::shared_mutex, it cannot starve the writer.
pthread_rwlock_t round_lock = PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP;
// Guarded by round_lock.
bool is_exiting = false;
// Written only while a new child has one thread.
uint64_t current_fork_depth = 0;

void pause_rounds() { ::pthread_rwlock_wrlock(&round_lock); }

void resume_rounds() { ::pthread_rwlock_unlock(&round_lock); }

void initialize_child() {
  ++current_fork_depth;
  // The lock records its writer's thread identifier, which the child does not have.
  round_lock = PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP;
}

void stop_rounds() {
  pause_rounds();
  is_exiting = true;
  resume_rounds();
}

}  // namespace

ProcessToken::ProcessToken() : fork_depth_(current_fork_depth) {
  static const int status = ::pthread_atfork(pause_rounds, resume_rounds, initialize_child);
  FENCELINE_CHECK(status == 0);
}

bool ProcessToken::is_inherited() const { return fork_depth_ != current_fork_depth; }

bool run_background_round(absl::FunctionRef<void()> run_round) {
  ::pthread_rwlock_rdlock(&round_lock);
  const bool should_run = !is_exiting;
  if (should_run) {
    run_round();
  }
  ::pthread_rwlock_unlock(&round_lock);
  return should_run;
}

void stop_background_rounds_at_exit() { FENCELINE_CHECK(std::atexit(stop_rounds) == 0); }

}  // namespace fenceline::net
