#include "archive/s3_store.h"

#include <algorithm>
#include <cstdlib>
#include <set>
#include <thread>

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <curl/curl.h>

#include "archive/s3_reply.h"
#include "base/error.h"
#include "base/time.h"
#include "crypto/digest.h"
#include "crypto/text_encoding.h"

namespace fenceline::archive {
namespace {

constexpr Duration kFirstRetryDelay = std::chrono::milliseconds(50);
constexpr Duration kMaxRetryDelay = std::chrono::seconds(1);
// It includes the lookup of the name, which waits 5 s for each DNS server that is silent.
constexpr int64_t kConnectTimeoutSeconds = 15;
// A transfer ends after this long below kMinBytesPerSecond.
constexpr int64_t kTimeoutSeconds = 5;
constexpr int64_t kMinBytesPerSecond = 1024;
constexpr size_t kMaxResponseBytes = 4096 * kMiB;

struct S3Settings {
  // Without a trailing '/'.
  std::string bucket_url;
  std::string region;
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;
  std::string ca_bundle_path;
  Duration retry_time{};
};

struct Response {
  int64_t status = 0;
  Bytes body;

  [[nodiscard]] S3Reply parse_body() const {
    return parse_s3_reply(to_string_view(body)).value_or(S3Reply{});
  }
  // A server that fails after it has sent status 200 puts the error into the body. No object is
  // XML, and the reply to a successful PUT has no body.
  [[nodiscard]] bool is_success() const {
    return status == 200 && !parse_body().texts.contains("/Error");
  }
  // 409 is a concurrent conditional write of the same object.
  [[nodiscard]] bool is_transient_error() const {
    return status >= 500 || status == 408 || status == 409 || status == 429 ||
           (status == 200 && !is_success()) ||
           (status == 400 && parse_body().get_text("/Error/Code") == "RequestTimeout");
  }
};

// The first of the variables `names` that is set, or an empty string.
std::string read_environment(std::initializer_list<const char*> names) {
  for (const char* name : names) {
    // NOLINTNEXTLINE(concurrency-mt-unsafe): nothing changes the environment.
    if (const char* value = std::getenv(name); value != nullptr && *value != '\0') {
      return value;
    }
  }
  return "";
}

// Such a component is the same in a URL and in a signature.
bool is_plain_component(absl::string_view text) {
  return !text.empty() && text != "." && text != ".." && std::ranges::all_of(text, [](char value) {
    return absl::ascii_isalnum(value) || value == '.' || value == '-' || value == '_';
  });
}

size_t append_body(char* data, size_t /*size*/, size_t count, void* output) {
  Bytes& body = *static_cast<Bytes*>(output);
  append_bytes(body, to_byte_view({data, count}));
  return body.size() <= kMaxResponseBytes ? count : 0;
}

class S3Store final : public ObjectStore {
 public:
  S3Store(S3Location location, S3Settings settings, CURL* handle)
      : location_(std::move(location)), settings_(std::move(settings)), handle_(handle) {}
  S3Store(const S3Store&) = delete;
  S3Store& operator=(const S3Store&) = delete;
  ~S3Store() override { curl_easy_cleanup(handle_); }

  std::string get_location() const override {
    std::string location = fmt::format("{}{}/{}", kS3Scheme, location_.bucket, location_.prefix);
    location.pop_back();
    return location;
  }

  Result<> put_object(const std::string& name, ByteView contents) override {
    const Result<Response> response = send_request(name, "/" + location_.prefix + name, contents);
    FENCELINE_RETURN_IF_ERROR(response);
    // 412 means that the object exists.
    if (!response->is_success() && response->status != 412) {
      return make_response_error(name, *response);
    }
    return {};
  }

  Result<Bytes> get_object(const std::string& name) override {
    Result<Response> response = send_request(name, "/" + location_.prefix + name);
    FENCELINE_RETURN_IF_ERROR(response);
    if (!response->is_success()) {
      return make_response_error(name, *response);
    }
    return std::move(response->body);
  }

  Result<std::vector<std::string>> list_directory(const std::string& directory) override {
    const std::string prefix = location_.prefix + directory;
    std::set<std::string> entries;
    std::string token;
    do {
      // Debian 12's libcurl signs the query as it is, so the parameters are in canonical order.
      const Result<Response> response = send_request(
          directory,
          fmt::format("/?{}delimiter=%2F&list-type=2&prefix={}",
                      token.empty() ? "" : "continuation-token=" + escape_parameter(token) + "&",
                      escape_parameter(prefix)));
      FENCELINE_RETURN_IF_ERROR(response);
      S3Reply reply = response->parse_body();
      const std::string previous_token =
          std::exchange(token, reply.get_text("/ListBucketResult/NextContinuationToken"));
      const std::string is_truncated = reply.get_text("/ListBucketResult/IsTruncated");
      if (is_truncated == "false") {
        token.clear();
      } else if (is_truncated != "true" || token.empty() || token == previous_token) {
        return make_response_error(directory, *response);
      }
      for (const char* path :
           {"/ListBucketResult/Contents/Key", "/ListBucketResult/CommonPrefixes/Prefix"}) {
        for (const std::string& key : reply.texts[path]) {
          entries.emplace(absl::StripSuffix(absl::StripPrefix(key, prefix), "/"));
        }
      }
    } while (!token.empty());
    entries.erase("");
    return std::vector(entries.begin(), entries.end());
  }

 private:
  [[nodiscard]] std::string escape_parameter(const std::string& text) const {
    const std::unique_ptr<char, decltype(&curl_free)> escaped(
        curl_easy_escape(handle_, text.c_str(), 0), curl_free);
    return escaped ? escaped.get() : "";
  }

  [[nodiscard]] tl::unexpected<Error> make_response_error(const std::string& name,
                                                          const Response& response) const {
    const S3Reply reply = response.parse_body();
    const std::string code = reply.get_text("/Error/Code");
    const bool is_refused = response.status == 401 || response.status == 403;
    return make_error(
        code == "NoSuchKey" ? ErrorCode::kNotFound
                            : (is_refused ? ErrorCode::kUnauthorized : ErrorCode::kUnavailable),
        "{}/{}: {} answered with HTTP status {} ({:.300}){}", get_location(), name,
        settings_.bucket_url, response.status,
        code.empty() ? "not the expected S3 reply"
                     : absl::CHexEscape(code + ": " + reply.get_text("/Error/Message")),
        is_refused ? "; check AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_REGION" : "");
  }

  // A PUT if there is a `body`, and otherwise a GET. `name` is for errors.
  Result<Response> send_request(const std::string& name, const std::string& target,
                                std::optional<ByteView> body = {}) {
    const TimePoint deadline = std::chrono::steady_clock::now() + settings_.retry_time;
    const crypto::Digest digest = crypto::compute_digest(body.value_or(ByteView()));
    std::vector<std::string> headers{"x-amz-content-sha256: " + crypto::encode_hex(digest)};
    if (!settings_.session_token.empty()) {
      headers.push_back("x-amz-security-token: " + settings_.session_token);
    }
    if (body) {
      // A bucket with Object Lock requires the checksum.
      headers.insert(headers.end(), {"Content-Type: application/octet-stream", "If-None-Match: *",
                                     "x-amz-checksum-sha256: " + crypto::encode_base64(digest)});
    }
    for (Duration delay = kFirstRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
      Result<Response> response = attempt_request(name, target, headers, body);
      const bool is_transient = response ? response->is_transient_error()
                                         : response.error().code == ErrorCode::kUnavailable;
      if (!is_transient || std::chrono::steady_clock::now() + delay > deadline) {
        return response;
      }
      std::this_thread::sleep_for(delay);
    }
  }

  Result<Response> attempt_request(const std::string& name, const std::string& target,
                                   const std::vector<std::string>& headers,
                                   std::optional<ByteView> body) {
    std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> list(nullptr, curl_slist_free_all);
    for (const std::string& header : headers) {
      list.reset(curl_slist_append(list.release(), header.c_str()));
    }
    Response response;
    // This keeps the connections.
    curl_easy_reset(handle_);
    curl_easy_setopt(handle_, CURLOPT_URL, (settings_.bucket_url + target).c_str());
    curl_easy_setopt(handle_, CURLOPT_AWS_SIGV4, ("aws:amz:" + settings_.region + ":s3").c_str());
    curl_easy_setopt(handle_, CURLOPT_USERNAME, settings_.access_key_id.c_str());
    curl_easy_setopt(handle_, CURLOPT_PASSWORD, settings_.secret_access_key.c_str());
    curl_easy_setopt(handle_, CURLOPT_HTTPHEADER, list.get());
    curl_easy_setopt(handle_, CURLOPT_NOSIGNAL, 1L);
    curl_easy_setopt(handle_, CURLOPT_CONNECTTIMEOUT, kConnectTimeoutSeconds);
    curl_easy_setopt(handle_, CURLOPT_LOW_SPEED_TIME, kTimeoutSeconds);
    curl_easy_setopt(handle_, CURLOPT_LOW_SPEED_LIMIT, kMinBytesPerSecond);
    curl_easy_setopt(handle_, CURLOPT_WRITEFUNCTION, append_body);
    curl_easy_setopt(handle_, CURLOPT_WRITEDATA, &response.body);
    if (!settings_.ca_bundle_path.empty()) {
      curl_easy_setopt(handle_, CURLOPT_CAINFO, settings_.ca_bundle_path.c_str());
      // libcurl would also trust the system's directory of roots.
      curl_easy_setopt(handle_, CURLOPT_CAPATH, nullptr);
    }
    if (body) {
      curl_easy_setopt(handle_, CURLOPT_CUSTOMREQUEST, "PUT");
      curl_easy_setopt(handle_, CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(body->size()));
      curl_easy_setopt(handle_, CURLOPT_POSTFIELDS, body->data());
    }
    if (const CURLcode code = curl_easy_perform(handle_); code != CURLE_OK) {
      const bool is_permanent = code == CURLE_URL_MALFORMAT || code == CURLE_SSL_CACERT_BADFILE ||
                                code == CURLE_PEER_FAILED_VERIFICATION;
      return make_error(is_permanent ? ErrorCode::kInvalidArgument : ErrorCode::kUnavailable,
                        "{}/{}: the request to {} failed: {}", get_location(), name,
                        settings_.bucket_url, curl_easy_strerror(code));
    }
    curl_easy_getinfo(handle_, CURLINFO_RESPONSE_CODE, &response.status);
    return response;
  }

  S3Location location_;
  S3Settings settings_;
  CURL* handle_;
};

Result<S3Settings> read_settings(const std::string& bucket) {
  S3Settings settings{.region = read_environment({"AWS_REGION", "AWS_DEFAULT_REGION"}),
                      .access_key_id = read_environment({"AWS_ACCESS_KEY_ID"}),
                      .secret_access_key = read_environment({"AWS_SECRET_ACCESS_KEY"}),
                      .session_token = read_environment({"AWS_SESSION_TOKEN"}),
                      .ca_bundle_path = read_environment({"AWS_CA_BUNDLE"})};
  if (settings.access_key_id.empty() || settings.secret_access_key.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "an s3:// location needs the environment variables AWS_ACCESS_KEY_ID and "
                      "AWS_SECRET_ACCESS_KEY");
  }
  settings.region = settings.region.empty() ? "us-east-1" : settings.region;
  if (!is_plain_component(settings.region)) {
    return make_error(ErrorCode::kInvalidArgument, "AWS_REGION is '{}'; name one such as eu-west-1",
                      settings.region);
  }
  const std::string endpoint = read_environment({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"});
  if (endpoint.starts_with("https://") || endpoint.starts_with("http://")) {
    settings.bucket_url = std::string(absl::StripSuffix(endpoint, "/")) + "/" + bucket;
  } else if (!endpoint.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "AWS_ENDPOINT_URL is '{}'; it must start with https:// or http://", endpoint);
  } else if (bucket.find('.') != std::string::npos) {
    // Amazon's certificate covers no host name with a further dot.
    settings.bucket_url = fmt::format("https://s3.{}.amazonaws.com/{}", settings.region, bucket);
  } else {
    settings.bucket_url = fmt::format("https://{}.s3.{}.amazonaws.com", bucket, settings.region);
  }
  return settings;
}

}  // namespace

Result<S3Location> parse_s3_location(const std::string& location) {
  const std::string path(absl::StripSuffix(location.substr(kS3Scheme.size()), "/"));
  const std::vector<std::string> components = absl::StrSplit(path, '/');
  if (!std::ranges::all_of(components, is_plain_component)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the archive location is '{}'; name s3://BUCKET or s3://BUCKET/PREFIX, of "
                      "letters, digits, '.', '-' and '_'",
                      location);
  }
  return S3Location{components.front(), (path + "/").substr(components.front().size() + 1)};
}

Result<std::unique_ptr<ObjectStore>> open_s3_store(const S3Location& location,
                                                   Duration retry_time) {
  Result<S3Settings> settings = read_settings(location.bucket);
  FENCELINE_RETURN_IF_ERROR(settings);
  settings->retry_time = retry_time;
  CURL* handle = curl_easy_init();
  if (handle == nullptr) {
    return make_error(ErrorCode::kSystem, "libcurl cannot be initialized");
  }
  return std::make_unique<S3Store>(location, std::move(*settings), handle);
}

}  // namespace fenceline::archive
