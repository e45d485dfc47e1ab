// Compares the encodings of all messages, signed statements and stored records with
// tests/fixtures/format-N.txt. Each line there has a type's name and one sample in hexadecimal.
#include <fstream>
#include <functional>
#include <map>
#include <set>

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "archive/objects.h"
#include "crypto/text_encoding.h"
#include "history/operator_log.h"
#include "learner/certificate.h"
#include "learner/formats.h"
#include "marked_types.h"
#include "memory/records.h"
#include "mirror/mirror_snapshot.h"
#include "net/datagram_cipher.h"
#include "net/resumption.h"
#include "sample_values.h"
#include "session/log_state.h"
#include "storage/manifest.h"

namespace fenceline::formats {
namespace {

// A release raises this to its format, whose file then never changes.
constexpr FormatLevel kNewestReleasedFormat = 7;

struct EncodedType {
  std::vector<Bytes> samples;
  // Decodes a sample in a format, and encodes it in that format again.
  std::function<Bytes(ByteView, FormatLevel)> reencode_sample;
};

using EncodedTypes = std::map<std::string, EncodedType>;

// What precedes a value's fields in its frame or under its signature.
template <typename T>
Bytes encode_prefix() {
  if constexpr (requires { T::kType; }) {
    return wire::encode(T::kType);
  } else if constexpr (requires { T::kDomain; }) {
    return copy_bytes(to_byte_view(T::kDomain));
  } else {
    return {};
  }
}

template <typename T>
EncodedType describe_type() {
  EncodedType type;
  for (const Bytes& fields : SampleGenerator::encode_samples<T>()) {
    append_bytes(type.samples.emplace_back(encode_prefix<T>()), fields);
  }
  type.reencode_sample = [](ByteView sample, FormatLevel format) {
    Bytes output = encode_prefix<T>();
    const auto value =
        wire::decode<T>(sample.subspan(std::min(output.size(), sample.size())), format);
    if (value) {
      wire::append_encoded(output, wire::InFormat{format, *value});
    }
    return output;
  };
  return type;
}

// An entry's header is not a field list.
EncodedType describe_entry() {
  EncodedType type;
  session::append_entry(type.samples.emplace_back(),
                        {session::EntryKind::kOrders, ClientId{1}, 2, 3, Bytes{4, 5, 6, 7}});
  type.reencode_sample = [](ByteView sample, FormatLevel format) {
    wire::Reader reader(sample, format);
    Bytes output;
    if (session::Entry entry; session::read_entry(reader, entry)) {
      session::append_entry(output, entry);
    }
    return output;
  };
  return type;
}

EncodedTypes list_encoded_types() {
  EncodedTypes types{{"session::Entry", describe_entry()}};
#define ADD_TYPE(Type) types[#Type] = describe_type<Type>()
  FENCELINE_FOR_EACH_MARKED_TYPE(ADD_TYPE)
  // Values that travel as the bytes of another one, or in a handshake.
  ADD_TYPE(net::DatagramRoute);
  ADD_TYPE(net::Ticket);
  ADD_TYPE(session::Answer);
  // The log.
  ADD_TYPE(learner::Certificate);
  ADD_TYPE(learner::CheckpointState);
  ADD_TYPE(session::BatchHeader);
  ADD_TYPE(session::Bundle);
  ADD_TYPE(session::CloseStatement);
  ADD_TYPE(session::EntryKind);
  ADD_TYPE(session::LeaseRenewal);
  ADD_TYPE(session::LogState);
  ADD_TYPE(session::OrderNumberStatement);
  ADD_TYPE(session::SessionMove);
  ADD_TYPE(session::TimedRenewal);
  // Files.
  ADD_TYPE(archive::CheckpointObject);
  ADD_TYPE(archive::GenerationObject);
  ADD_TYPE(archive::SegmentObject);
  ADD_TYPE(archive::UntrimmedLogsObject);
  ADD_TYPE(history::OperatorRecord);
  ADD_TYPE(memory::NodeRecord);
  ADD_TYPE(memory::NodeSnapshot);
  ADD_TYPE(memory::StoredCheckpoint);
  ADD_TYPE(mirror::MirrorSnapshot);
  ADD_TYPE(storage::Manifest);
#undef ADD_TYPE
  return types;
}

// Pairs of a type's name and a sample in hexadecimal.
using Recording = std::set<std::pair<std::string, std::string>>;

Recording record_samples() {
  Recording recording;
  for (const auto& [name, type] : list_encoded_types()) {
    for (const Bytes& sample : type.samples) {
      recording.emplace(name, crypto::encode_hex(sample));
    }
  }
  return recording;
}

std::string get_recording_path(FormatLevel format) {
  return fmt::format(FENCELINE_SOURCE_DIRECTORY "/tests/fixtures/format-{}.txt", format);
}

Recording load_recording(FormatLevel format) {
  Recording recording;
  std::ifstream file(get_recording_path(format));
  for (std::string name, sample; file >> name >> sample;) {
    recording.emplace(name, sample);
  }
  return recording;
}

void save_current_recording() {
  ASSERT_GT(wire::kCurrentFormat, kNewestReleasedFormat) << "raise wire::kCurrentFormat";
  std::ofstream file(get_recording_path(wire::kCurrentFormat));
  for (const auto& [name, sample] : record_samples()) {
    file << name << ' ' << sample << '\n';
  }
}

TEST(RecordedFormats, CurrentFormatEqualsItsRecording) {
  // The target record-formats sets it.
  if (std::getenv("FENCELINE_RECORD_FORMATS") != nullptr) {
    save_current_recording();
  }
  Recording differences;
  std::ranges::set_symmetric_difference(record_samples(), load_recording(wire::kCurrentFormat),
                                        std::inserter(differences, differences.end()));
  std::set<std::string> changed_names;
  for (const auto& [name, sample] : differences) {
    changed_names.insert(name);
  }
  EXPECT_EQ(changed_names, std::set<std::string>())
      << "These encodings have changed. If wire::kCurrentFormat is released, raise it as "
         "docs/internals/formats.md describes. Then run `cmake --build build/release -t "
         "record-formats`.";
}

TEST(RecordedFormats, EveryRecordingDecodesAndEncodesUnchanged) {
  const EncodedTypes types = list_encoded_types();
  for (FormatLevel format = wire::kBaseFormat; format <= wire::kCurrentFormat; ++format) {
    const Recording recording = load_recording(format);
    EXPECT_FALSE(recording.empty()) << get_recording_path(format);
    for (const auto& [name, text] : recording) {
      Bytes sample(text.size() / 2);
      ASSERT_TRUE(crypto::decode_hex(text, sample) && types.contains(name)) << name;
      EXPECT_TRUE(types.at(name).reencode_sample(sample, format) == sample)
          << name << " has changed in format " << int{format};
    }
  }
}

}  // namespace
}  // namespace fenceline::formats
