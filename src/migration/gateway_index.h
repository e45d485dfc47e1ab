// The tables that the gateway index files of earlier releases lack. A new file starts with the
// tables of release 0.2.0, and takes the same steps.
//
// Thread: that of the Database.
#pragma once

#include "gateway/database.h"

namespace fenceline::migration {

// Upgrades the file in one transaction, unless it is current. A file of release 0.2.0 has no
// checksum of its summary, so `store_checksum` then runs in that transaction.
void upgrade_index_tables(gateway::Database& database, const std::function<void()>& store_checksum);

}  // namespace fenceline::migration
