// An ObjectStore in RAM, whose operations a test can count and fail.
#pragma once

#include <functional>
#include <map>

#include "archive/object_store.h"
#include "base/error.h"

namespace fenceline::archive {

class MemoryObjectStore final : public ObjectStore {
 public:
  std::string get_location() const override { return "memory"; }

  // It can fail before or after its effect.
  Result<> put_object(const std::string& name, ByteView contents) override {
    FENCELINE_RETURN_IF_ERROR(check_fault());
    objects.try_emplace(name, copy_bytes(contents));
    return check_fault();
  }

  Result<Bytes> get_object(const std::string& name) override {
    FENCELINE_RETURN_IF_ERROR(check_fault());
    ++get_count;
    const auto object = objects.find(name);
    if (object == objects.end()) {
      return make_error(ErrorCode::kNotFound, "{} does not exist", name);
    }
    return object->second;
  }

  Result<std::vector<std::string>> list_directory(const std::string& directory) override {
    FENCELINE_RETURN_IF_ERROR(check_fault());
    ++list_count;
    std::vector<std::string> entries;
    for (auto object = objects.lower_bound(directory);
         object != objects.end() && object->first.starts_with(directory);
         object = objects.lower_bound(directory + entries.back() + "0")) {
      const std::string rest = object->first.substr(directory.size());
      entries.push_back(rest.substr(0, rest.find('/')));
    }
    return entries;
  }

  [[nodiscard]] std::vector<std::string> list_names(std::string_view part) const {
    std::vector<std::string> names;
    for (const auto& [name, contents] : objects) {
      if (name.find(part) != std::string::npos) {
        names.push_back(name);
      }
    }
    return names;
  }

  std::map<std::string, Bytes> objects;
  std::function<bool()> should_fail = [] { return false; };
  size_t get_count = 0;
  size_t list_count = 0;

 private:
  [[nodiscard]] Result<> check_fault() const {
    if (should_fail()) {
      return make_error(ErrorCode::kUnavailable, "injected failure of the object store");
    }
    return {};
  }
};

}  // namespace fenceline::archive
