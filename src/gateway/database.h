// An SQLite connection with cached statements. After the first failure it runs no statement, so a
// transaction reads as straight-line code and is rolled back by the destructor.
//
// Thread: one at a time.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <variant>

#include "fenceline/result.h"

struct sqlite3;
struct sqlite3_stmt;

namespace fenceline::gateway {

class Database {
 public:
  using Parameter = std::variant<uint64_t, std::string_view>;

  class Row {
   public:
    explicit Row(sqlite3_stmt* statement) : statement_(statement) {}
    [[nodiscard]] uint64_t get_integer(int column) const;
    [[nodiscard]] std::string get_blob(int column) const;

   private:
    sqlite3_stmt* statement_;
  };

  enum class WriteFailure { kDiskFull, kDiskError };

  // Creates the file if it is missing. Only its owner can read it.
  explicit Database(std::filesystem::path path);

  // Removes the database at `path` with its journal.
  static void remove_files(const std::filesystem::path& path);
  // Renames the closed database at `path` with its journal.
  static void rename_files(const std::filesystem::path& path,
                           const std::filesystem::path& new_path);
  // Removes the write-ahead log at `path` if the file there has never had one, as a copy that has
  // replaced the log's own file. SQLite would apply it. No connection to `path` may be open.
  static void remove_foreign_journal(const std::filesystem::path& path);
  // The journal's files outlast this connection, so the next one needs no disk space to open.
  void keep_journal_files();
  // Continues with an empty file. Unlike a deletion of all rows, that needs no space.
  void recreate_file();

  // `sql` is a string literal. `visit_row` returns false to skip the remaining rows.
  void run_statement(std::string_view sql, std::initializer_list<Parameter> parameters = {},
                     const std::function<bool(const Row&)>& visit_row = {});
  [[nodiscard]] const Result<>& get_status() const { return status_; }
  // If the failure was one of the disk, undoes the transaction, clears the status and returns it.
  [[nodiscard]] std::optional<WriteFailure> roll_back_failed_write();
  // If a read has met the disk's error or damage, clears the status and returns that error. No
  // transaction may be open.
  [[nodiscard]] std::optional<Error> take_read_error();

 private:
  void open_connection();
  void record_result(int code);
  [[nodiscard]] int get_last_errno() const;

  std::filesystem::path path_;
  std::shared_ptr<sqlite3> connection_;
  std::map<std::string_view, std::shared_ptr<sqlite3_stmt>> statements_;
  Result<> status_;
  std::optional<WriteFailure> write_failure_;
  bool is_read_error_ = false;
};

}  // namespace fenceline::gateway
