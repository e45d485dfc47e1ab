// Tells whether a stalled request waits for the client's own link, which a move would only load
// with a second copy. It samples the link before each check of the ingress.
//
// A lying ingress can feign congestion, so the owner bounds what it excuses. Thread: the core's.
#pragma once

#include "client/client_context.h"

namespace fenceline::client {

class CongestionDetector {
 public:
  explicit CongestionDetector(const ClientContext& context) : context_(context) {}

  // Returns the time of the next sample. `check_time` can be kNoDeadline.
  TimePoint poll(wire::LinkId link, TimePoint check_time, TimePoint now) {
    const TimePoint due_time =
        check_time - timeouts::get_congestion_lead_time(context_.config->tuning.ingress_timeout);
    if (check_time == kNoDeadline || sample_time_ >= due_time) {
      return kNoDeadline;
    }
    if (now < due_time) {
      return due_time;
    }
    link_ = link;
    sample_ = context_.host.get_send_progress(link);
    sample_time_ = now;
    return kNoDeadline;
  }

  // Whether `link` had unsent output at the last sample, and has delivered some since.
  [[nodiscard]] bool take_congestion(wire::LinkId link) {
    const wire::SendProgress sample = std::exchange(sample_, {});
    return link == link_ && sample.unsent_bytes > 0 &&
           context_.host.get_send_progress(link).delivered_bytes > sample.delivered_bytes;
  }

 private:
  const ClientContext& context_;
  wire::LinkId link_;
  wire::SendProgress sample_;
  TimePoint sample_time_ = TimePoint::min();
};

}  // namespace fenceline::client
