#include "gateway/database.h"

#include <fcntl.h>
#include <sqlite3.h>
#include <unistd.h>

#include <array>
#include <system_error>
#include <utility>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/overloaded.h"

namespace fenceline::gateway {
namespace {

bool is_out_of_space(int error_number) {
  return error_number == ENOSPC || error_number == EDQUOT || error_number == EFBIG;
}

}  // namespace

uint64_t Database::Row::get_integer(int column) const {
  return sqlite3_column_int64(statement_, column);
}

std::string Database::Row::get_blob(int column) const {
  const auto* data = static_cast<const char*>(sqlite3_column_blob(statement_, column));
  return {data, data + sqlite3_column_bytes(statement_, column)};
}

Database::Database(std::filesystem::path path) : path_(std::move(path)) { open_connection(); }

void Database::remove_files(const std::filesystem::path& path) {
  for (const char* suffix : {"-wal", "-shm", ""}) {
    ::unlink((path.string() + suffix).c_str());
  }
}

void Database::rename_files(const std::filesystem::path& path,
                            const std::filesystem::path& new_path) {
  for (const char* suffix : {"", "-wal", "-shm"}) {
    std::ignore = ::rename((path.string() + suffix).c_str(), (new_path.string() + suffix).c_str());
  }
}

void Database::remove_foreign_journal(const std::filesystem::path& path) {
  // The header's write and read versions are 2 in WAL mode.
  constexpr off_t kVersionOffset = 18;
  constexpr std::array<uint8_t, 2> kRollbackVersions{1, 1};
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::array<uint8_t, 2> versions{};
  if (::pread(file.get(), versions.data(), versions.size(), kVersionOffset) > 0 &&
      versions == kRollbackVersions) {
    ::unlink((path.string() + "-wal").c_str());
    ::unlink((path.string() + "-shm").c_str());
  }
}

void Database::keep_journal_files() {
  int is_persistent = 1;
  sqlite3_file_control(connection_.get(), "main", SQLITE_FCNTL_PERSIST_WAL, &is_persistent);
}

void Database::recreate_file() {
  statements_.clear();
  connection_.reset();
  remove_files(path_);
  open_connection();
}

void Database::open_connection() {
  // The file holds decrypted messages. SQLite gives its journal the same mode.
  std::ignore = FileDescriptor(
      ::open(path_.c_str(), O_CREAT | O_EXCL | O_RDONLY | O_CLOEXEC, S_IRUSR | S_IWUSR));
  sqlite3* connection = nullptr;
  record_result(sqlite3_open(path_.c_str(), &connection));
  connection_.reset(connection, sqlite3_close);
}

void Database::run_statement(std::string_view sql, std::initializer_list<Parameter> parameters,
                             const std::function<bool(const Row&)>& visit_row) {
  sqlite3_stmt* statement = statements_[sql].get();
  if (status_ && statement == nullptr) {
    record_result(sqlite3_prepare_v2(connection_.get(), sql.data(), static_cast<int>(sql.size()),
                                     &statement, nullptr));
    statements_[sql].reset(statement, sqlite3_finalize);
  }
  if (!status_) {
    return;
  }
  int index = 0;
  const Overloaded bind_parameter{
      [&](uint64_t value) {
        return sqlite3_bind_int64(statement, ++index, static_cast<int64_t>(value));
      },
      [&](std::string_view blob) {
        return sqlite3_bind_blob64(statement, ++index, blob.data(), blob.size(), SQLITE_STATIC);
      }};
  for (const Parameter& parameter : parameters) {
    record_result(std::visit(bind_parameter, parameter));
  }
  int code = sqlite3_step(statement);
  while (code == SQLITE_ROW && (!visit_row || visit_row(Row(statement)))) {
    code = sqlite3_step(statement);
  }
  record_result(sqlite3_reset(statement));
}

std::optional<Database::WriteFailure> Database::roll_back_failed_write() {
  const std::optional<WriteFailure> failure = std::exchange(write_failure_, std::nullopt);
  if (!failure) {
    return std::nullopt;
  }
  status_ = {};
  // SQLite may have rolled back already.
  if (sqlite3_get_autocommit(connection_.get()) == 0) {
    run_statement("ROLLBACK");
  }
  return failure;
}

std::optional<Error> Database::take_read_error() {
  if (!std::exchange(is_read_error_, false) &&
      (status_ || status_.error().code != ErrorCode::kCorrupt)) {
    return std::nullopt;
  }
  return std::exchange(status_, {}).error();
}

int Database::get_last_errno() const {
  int error_number = 0;
  sqlite3_file_control(connection_.get(), "main", SQLITE_FCNTL_LAST_ERRNO, &error_number);
  sqlite3_file* journal = nullptr;
  sqlite3_file_control(connection_.get(), "main", SQLITE_FCNTL_JOURNAL_POINTER, &journal);
  if (error_number == 0 && journal != nullptr && journal->pMethods != nullptr) {
    journal->pMethods->xFileControl(journal, SQLITE_FCNTL_LAST_ERRNO, &error_number);
  }
  return error_number;
}

void Database::record_result(int code) {
  // SQLite reports EIO from a read as corruption, although the file can be intact.
  if (status_ && code == SQLITE_CORRUPT && get_last_errno() != 0) {
    is_read_error_ = true;
    status_ = make_error(ErrorCode::kSystem,
                         "cannot read {}: {}; if that persists, replace the disk and the index",
                         path_.string(), std::generic_category().message(get_last_errno()));
  }
  if (status_ && code != SQLITE_OK) {
    // The statements are constants, so only a damaged file makes one invalid. A damaged version in
    // the header makes a writable file read-only.
    const bool is_corrupt =
        code == SQLITE_CORRUPT || code == SQLITE_NOTADB || code == SQLITE_ERROR ||
        code == SQLITE_CONSTRAINT || code == SQLITE_TOOBIG ||
        (code == SQLITE_READONLY && sqlite3_extended_errcode(connection_.get()) == code &&
         ::access(path_.c_str(), W_OK) == 0);
    // SQLite reports SQLITE_FULL only for ENOSPC from a write: not for a quota, a sync, the growth
    // of the -shm file or the creation of a file. After a failed COMMIT, only the file has errno.
    const bool is_disk_full = code == SQLITE_FULL ||
                              (code == SQLITE_IOERR && is_out_of_space(get_last_errno())) ||
                              ((code == SQLITE_IOERR || code == SQLITE_CANTOPEN) &&
                               is_out_of_space(sqlite3_system_errno(connection_.get())));
    if (is_disk_full || code == SQLITE_IOERR || code == SQLITE_BUSY) {
      write_failure_ = is_disk_full ? WriteFailure::kDiskFull : WriteFailure::kDiskError;
    }
    status_ = make_error(is_corrupt ? ErrorCode::kCorrupt : ErrorCode::kSystem, "{}: {}",
                         path_.string(), sqlite3_errstr(is_disk_full ? SQLITE_FULL : code));
  }
}

}  // namespace fenceline::gateway
