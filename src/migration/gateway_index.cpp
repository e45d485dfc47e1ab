#include "migration/gateway_index.h"

namespace fenceline::migration {

void upgrade_index_tables(gateway::Database& database,
                          const std::function<void()>& store_checksum) {
  // 0 for release 0.2.0, and 1 for release 0.3.0.
  uint64_t version = 0;
  database.run_statement("PRAGMA user_version", {}, [&](const gateway::Database::Row& row) {
    version = row.get_integer(0);
    return true;
  });
  if (version > 1) {
    return;
  }
  database.run_statement("BEGIN");
  database.run_statement("ALTER TABLE chunks ADD COLUMN positions");
  database.run_statement(
      "CREATE TABLE truncation_limit (id INTEGER PRIMARY KEY, last_slot, last_event_batch)");
  if (version == 0) {
    database.run_statement("CREATE TABLE summary (id INTEGER PRIMARY KEY, checksum)");
    database.run_statement("CREATE TABLE starts (id INTEGER PRIMARY KEY, first_number)");
    database.run_statement(
        "INSERT INTO starts SELECT id, ifnull((SELECT first_number FROM chunks WHERE stream = +id "
        "ORDER BY chunks.end_number LIMIT 1), end_number) FROM streams");
    store_checksum();
  }
  database.run_statement("PRAGMA user_version = 2");
  database.run_statement("COMMIT");
}

}  // namespace fenceline::migration
