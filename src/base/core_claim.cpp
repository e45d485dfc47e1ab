#include "base/core_claim.h"

#include <sys/shm.h>
#include <unistd.h>

#include <algorithm>
#include <numeric>
#include <utility>
#include <vector>

#include "base/scheduler_statistics.h"

namespace fenceline {
namespace {

constexpr key_t kCoreTableKey = 0x464c4302;  // "FLC" and the version of the layout.
constexpr Duration kRenewalInterval = CoreClaim::kLeaseDuration / 4;

size_t get_machine_core_count() {
  static const size_t count = std::min<size_t>(::sysconf(_SC_NPROCESSORS_CONF), CPU_SETSIZE);
  return count;
}

// The order in which cores are claimed. It starts at the top, because other programs' sleeping
// threads gather on the lowest cores. The disk's core is last: polling there delays each sync.
const std::vector<int>& get_ranked_cores() {
  static const std::vector<int> ranked_cores = [] {
    std::vector<int> cores(get_machine_core_count());
    std::iota(cores.rbegin(), cores.rend(), 0);
    const int disk_core = find_disk_interrupt_core();
    std::stable_partition(cores.begin(), cores.end(), [&](int core) { return core != disk_core; });
    return cores;
  }();
  return ranked_cores;
}

cpu_set_t get_affinity() {
  cpu_set_t mask{};
  ::sched_getaffinity(0, sizeof(mask), &mask);
  return mask;
}

void set_affinity(const cpu_set_t& mask) { ::sched_setaffinity(0, sizeof(mask), &mask); }

}  // namespace

CoreTable& get_machine_core_table() {
  // Unlike a mapped file, a System V segment cannot be truncated under its users. A process that
  // is denied one coordinates only its own threads.
  static CoreTable private_table;
  static void* const address =
      ::shmat(::shmget(kCoreTableKey ^ (::geteuid() << 8U), sizeof(CoreTable), IPC_CREAT | 0600),
              nullptr, 0);
  return reinterpret_cast<intptr_t>(address) == -1 ? private_table
                                                   : *static_cast<CoreTable*>(address);
}

bool CoreClaim::occupy_core(TimePoint now) {
  if (now < expiry_time_ - kLeaseDuration + kRenewalInterval) {
    return true;
  }
  // Renewals check this too, since two threads can pass it at the same time.
  if (count_other_claims_of_group(now) >= limit_.max_claim_count) {
    return false;
  }
  const cpu_set_t allowed_cores = get_affinity();
  const auto try_core = [&](int core) {
    return CPU_ISSET(core, &allowed_cores) && claim_core(core, now);
  };
  if (!(core_ && try_core(*core_)) && std::ranges::none_of(get_ranked_cores(), try_core)) {
    return false;
  }
  if (::sched_getcpu() != core_) {
    cpu_set_t own_core{};
    CPU_SET(*core_, &own_core);
    set_affinity(own_core);
    set_affinity(allowed_cores);
  }
  return true;
}

void CoreClaim::release_core() {
  if (TimePoint expected = std::exchange(expiry_time_, {}); expected != TimePoint{}) {
    table_[*core_].expiry_time.compare_exchange_strong(expected, TimePoint{});
  }
}

bool CoreClaim::claim_core(int core, TimePoint now) {
  TimePoint entry = table_[core].expiry_time;
  const bool is_available = entry <= now || (core == core_ && entry == expiry_time_);
  if (!is_available ||
      !table_[core].expiry_time.compare_exchange_strong(entry, now + kLeaseDuration)) {
    return false;
  }
  table_[core].group_id = limit_.group_id;
  core_ = core;
  expiry_time_ = now + kLeaseDuration;
  return true;
}

size_t CoreClaim::count_other_claims_of_group(TimePoint now) const {
  size_t claim_count = 0;
  for (const int core : get_ranked_cores()) {
    const TimePoint expiry_time = table_[core].expiry_time;
    const bool is_own = core == core_ && expiry_time == expiry_time_;
    claim_count += expiry_time > now && !is_own && table_[core].group_id == limit_.group_id ? 1 : 0;
  }
  return claim_count;
}

void CoreAvoidance::update_affinity(TimePoint now) {
  if (now < next_update_time_) {
    return;
  }
  next_update_time_ = now + kUpdateInterval;
  if (std::any_of(table_.begin(), table_.begin() + get_machine_core_count(),
                  [now](const CoreTableEntry& entry) { return entry.expiry_time.load() > now; })) {
    apply_claims(now, count_runnable_threads());
  } else {
    restore_affinity();
  }
}

void CoreAvoidance::apply_claims(TimePoint now, size_t runnable_thread_count) {
  const cpu_set_t allowed_cores = original_mask_ ? *original_mask_ : get_affinity();
  cpu_set_t free_cores = allowed_cores;
  for (size_t core = 0; core < get_machine_core_count(); ++core) {
    if (table_[core].expiry_time.load() > now) {
      CPU_CLR(core, &free_cores);
    }
  }
  if (CPU_COUNT(&free_cores) == 0 || runnable_thread_count > get_machine_core_count()) {
    restore_affinity();
    return;
  }
  original_mask_ = allowed_cores;
  set_affinity(free_cores);
}

void CoreAvoidance::restore_affinity() {
  if (original_mask_) {
    set_affinity(*original_mask_);
    original_mask_.reset();
  }
}

}  // namespace fenceline
