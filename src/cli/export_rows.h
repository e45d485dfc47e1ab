// The rows of `fenceline export`.
#pragma once

#include <string>

#include "fenceline/subscriber_types.h"

namespace fenceline::cli {

inline constexpr std::string_view kCsvHeader =
    "slot,generation,timestamp,client,void,order_number,recipient,payload,payload_base64\r\n";

// The row of `tail`, with the time also as text, since jq rounds an integer of 19 digits.
void append_export_json(std::string& line, const DeliveredOrder& order, uint64_t generation);
// A record of RFC 4180 in which a spreadsheet evaluates no cell.
void append_export_csv(std::string& line, const DeliveredOrder& order, uint64_t generation);

}  // namespace fenceline::cli
