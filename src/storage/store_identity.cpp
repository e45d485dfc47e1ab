#include "storage/store_identity.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <fstream>

#include <xxhash.h>

#include "base/error.h"

namespace fenceline::storage {
namespace {

uint64_t hash_text(std::string_view text) { return XXH3_64bits(text.data(), text.size()); }

}  // namespace

// Device numbers can change at a reboot, so the identity has none.
Result<StoreIdentity> read_store_identity(const std::filesystem::path& data_directory) {
  struct statx status {};
  if (::statx(AT_FDCWD, data_directory.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0) {
    return make_system_error("read the status of " + data_directory.string());
  }
  const statx_timestamp creation_time =
      (status.stx_mask & STATX_BTIME) != 0 ? status.stx_btime : statx_timestamp{};
  std::string machine_id;
  std::ifstream("/etc/machine-id") >> machine_id;
  return StoreIdentity{
      .machine = hash_text(machine_id),
      .directory = hash_text(
          fmt::format("{} {}.{}", status.stx_ino, creation_time.tv_sec, creation_time.tv_nsec))};
}

}  // namespace fenceline::storage
