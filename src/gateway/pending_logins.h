// The authenticated logins of each account that still await Login Accepted on this gateway. Only
// the last to arrive opens a session, so a member's retry is not ended by its own earlier attempt.
// If it is abandoned, the one before it proceeds.
//
// Thread: that of the gateway's Poller.
#pragma once

#include <cstdint>
#include <map>
#include <set>

namespace fenceline::gateway {

class PendingLogins {
 public:
  struct Entry {
    uint32_t client_id = 0;
    // Ascends in order of arrival.
    uint64_t number = 0;
  };

  [[nodiscard]] Entry add_login(uint32_t client_id) {
    numbers_[client_id].insert(++last_number_);
    return {client_id, last_number_};
  }
  void remove_login(Entry login) { numbers_[login.client_id].erase(login.number); }
  // Removes `login`, and supersedes all earlier ones of its account.
  void accept_login(Entry login) {
    std::set<uint64_t>& numbers = numbers_[login.client_id];
    numbers.erase(numbers.begin(), numbers.upper_bound(login.number));
  }

  [[nodiscard]] bool is_superseded(Entry login) const {
    return !numbers_.at(login.client_id).contains(login.number);
  }
  // Requires !is_superseded(login).
  [[nodiscard]] bool is_newest(Entry login) const {
    return *numbers_.at(login.client_id).rbegin() == login.number;
  }

 private:
  // By client identifier.
  std::map<uint32_t, std::set<uint64_t>> numbers_;
  uint64_t last_number_ = 0;
};

}  // namespace fenceline::gateway
