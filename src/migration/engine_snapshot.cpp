#include "migration/engine_snapshot.h"

#include <nlohmann/json.hpp>

#include "base/error.h"

namespace fenceline::migration {
namespace {

using Json = nlohmann::json;

void read_reports(const Json& reports, engine::SnapshotHeader& header) {
  header.publisher = {std::nullopt, reports.at("is_session_open").get<bool>()};
  reports.at("delivered_count").get_to(header.published_count);
  for (const Json& report : reports.at("undelivered_reports")) {
    header.unpublished_messages.push_back(
        {report.at("recipient_id").get<uint32_t>(), report.at("text").get<std::string>()});
  }
}

// Without a batch count, the stream repeats the closes after the last slot.
void revert_cancellations(Json& book, std::vector<engine::StoredMessage>& messages) {
  for (const Json& order : book.value("cancelled", Json::array())) {
    book.at("orders").push_back(order);
    if (!messages.empty()) {
      messages.pop_back();
    }
  }
}

}  // namespace

Result<engine::Snapshot> decode_example_snapshot(std::string_view text,
                                                 std::optional<uint32_t> client_id) {
  const size_t line_end = std::min(text.find('\n'), text.size());
  engine::Snapshot snapshot;
  try {
    Json book = Json::parse(text.substr(0, line_end));
    if (text.find('{', line_end) != std::string_view::npos) {
      read_reports(Json::parse(text.substr(line_end)), snapshot.header);
      snapshot.header.client_id = client_id;
    }
    StreamPosition& position = snapshot.position;
    position.next_slot = book.at("last_slot").get<uint64_t>() + 1;
    position.generation = book.value("generation", uint64_t{0});
    if (book.contains("delivered_batch_count")) {
      position.delivered_batch_count = book.at("delivered_batch_count").get<uint64_t>();
      position.last_event_batch = book.value("last_event_batch", *position.delivered_batch_count);
    } else {
      revert_cancellations(book, snapshot.header.unpublished_messages);
    }
    snapshot.state = book.dump();
  } catch (const Json::exception& exception) {
    return make_error(ErrorCode::kCorrupt, "it is damaged or is not a snapshot ({})",
                      exception.what());
  }
  return snapshot;
}

}  // namespace fenceline::migration
