#include "archive/s3_reply.h"

#include <climits>
#include <memory>
#include <utility>

#include <expat.h>

namespace fenceline::archive {
namespace {

struct ParserState {
  S3Reply reply;
  std::string path;
  std::string text;
};

void start_element(void* data, const XML_Char* name, const XML_Char** /*attributes*/) {
  auto& state = *static_cast<ParserState*>(data);
  state.path.append("/").append(name);
  state.text.clear();
}

void end_element(void* data, const XML_Char* /*name*/) {
  auto& state = *static_cast<ParserState*>(data);
  state.reply.texts[state.path].push_back(std::exchange(state.text, {}));
  state.path.erase(state.path.rfind('/'));
}

void append_text(void* data, const XML_Char* text, int size) {
  static_cast<ParserState*>(data)->text.append(text, size);
}

}  // namespace

std::string S3Reply::get_text(const std::string& path) const {
  const auto entry = texts.find(path);
  return entry == texts.end() ? "" : entry->second.front();
}

std::optional<S3Reply> parse_s3_reply(std::string_view xml) {
  const std::unique_ptr<XML_ParserStruct, decltype(&XML_ParserFree)> parser(
      XML_ParserCreate(nullptr), XML_ParserFree);
  if (!parser || xml.size() > INT_MAX) {
    return std::nullopt;
  }
  ParserState state;
  XML_SetUserData(parser.get(), &state);
  XML_SetElementHandler(parser.get(), start_element, end_element);
  XML_SetCharacterDataHandler(parser.get(), append_text);
  if (XML_Parse(parser.get(), xml.data(), static_cast<int>(xml.size()), XML_TRUE) !=
      XML_STATUS_OK) {
    return std::nullopt;
  }
  return std::move(state.reply);
}

}  // namespace fenceline::archive
