#include "gateway/session.h"

namespace fenceline::gateway {
namespace {

std::string_view describe_for_member(const Error& error) {
  switch (error.code) {
    case ErrorCode::kOutOfRetention:
    case ErrorCode::kHistoryChanged:
      return error.message;
    case ErrorCode::kOutdatedGeneration:
      return "this gateway reaches a site that the operator has replaced; use another gateway";
    case ErrorCode::kUnauthorized:
      return "the key of this login is revoked, replaced or unregistered; contact the operator";
    case ErrorCode::kSuspended:
      return "the operator has suspended this account, or halted trading; log in again later";
    case ErrorCode::kUnavailable:
      return "the session was closed, or replaced by a newer login";
    case ErrorCode::kTimeout:
      return "the session expired while the gateway could not reach the cluster; log in again";
    default:
      return "the gateway cannot serve this login; its log names the cause";
  }
}

}  // namespace

bool Session::receive_message(std::string_view /*payload*/) {
  set_public_error(
      {ErrorCode::kInvalidArgument, "this is the feed port; send orders to the order port"});
  return false;
}

void Session::fail_opening() {
  set_public_error(
      {ErrorCode::kUnavailable,
       "the cluster is unavailable, or the gateway is still reading its history; log in again"});
}

void Session::set_start(StreamStart start) {
  start_ = start;
  context_.schedule_update();
}

bool Session::validate_generation(uint64_t generation) {
  const uint64_t requested_generation = context_.requested_generation.value_or(generation);
  if (generation != (requested_generation == kUnknownGeneration ? 0 : requested_generation)) {
    set_public_error({ErrorCode::kHistoryChanged,
                      "the requested session has ended, and its last orders may be lost; log in "
                      "with a blank session and replay from sequence number 1"});
    return false;
  }
  return true;
}

bool Session::set_start_in_requested_session(StreamStart start) {
  if (!validate_generation(start.generation)) {
    return false;
  }
  set_start(start);
  return true;
}

void Session::set_public_error(const Error& error) { record_error(error, error.message); }

void Session::set_error(const Error& error) { record_error(error, describe_for_member(error)); }

void Session::record_error(const Error& cause, std::string_view member_message) {
  if (!error_) {
    error_ = {cause, std::string(member_message)};
  }
  context_.schedule_update();
}

}  // namespace fenceline::gateway
