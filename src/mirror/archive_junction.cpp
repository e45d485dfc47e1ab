#include "mirror/archive_junction.h"

namespace fenceline::mirror {

Result<> check_junction(archive::ArchiveReader& reader, const archive::Position& junction) {
  if (junction.batch_count == 0 || junction.batch_count > reader.get_batch_count()) {
    return {};
  }
  Result<archive::Position> position = reader.read_position(junction.batch_count - 1);
  if (!position && position.error().code == ErrorCode::kCorrupt) {
    return {};
  }
  FENCELINE_RETURN_IF_ERROR(position);
  FENCELINE_RETURN_IF_ERROR(reader.read_batch(*position));
  if (*position != junction) {
    return make_error(ErrorCode::kCorrupt,
                      "{} holds another history than this mirror after {} batches; use another "
                      "archive location",
                      reader.get_store().get_location(), junction.batch_count);
  }
  return {};
}

}  // namespace fenceline::mirror
