#include "monitoring/prometheus_text.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <map>
#include <utility>

#include <absl/strings/str_replace.h>

#include "monitoring/metric_catalog.h"

namespace fenceline::monitoring {
namespace {

constexpr const char* kMicrosecondsUnit = "_microseconds";

prometheus::ClientMetric& add_series(prometheus::MetricFamily& family, const MetricLabel& label) {
  prometheus::ClientMetric& series = family.metric.emplace_back();
  if (!label.name.empty()) {
    series.label.push_back({label.name, label.value});
  }
  return series;
}

// `histogram` collects the buckets until their sum, which has the label of the series.
void add_sample(prometheus::MetricFamily& family, const MetricSample& sample,
                prometheus::ClientMetric::Histogram& histogram) {
  const double divisor = sample.name.find(kMicrosecondsUnit) == std::string::npos ? 1 : 1e6;
  switch (sample.kind) {
    case MetricKind::kCounter:
      family.type = prometheus::MetricType::Counter;
      add_series(family, sample.label).counter.value = sample.value / divisor;
      break;
    case MetricKind::kGauge:
      family.type = prometheus::MetricType::Gauge;
      add_series(family, sample.label).gauge.value = sample.value / divisor;
      break;
    case MetricKind::kHistogramBucket:
      histogram.bucket.push_back(
          {sample.value, std::strtod(sample.label.value.c_str(), nullptr) / divisor});
      histogram.sample_count = sample.value;
      break;
    case MetricKind::kHistogramSum:
      family.type = prometheus::MetricType::Histogram;
      histogram.sample_sum = sample.value / divisor;
      add_series(family, sample.label).histogram = std::exchange(histogram, {});
      break;
  }
}

}  // namespace

std::string format_prometheus_text(const Metrics& metrics) {
  std::vector<prometheus::MetricFamily> families;
  std::map<std::string_view, size_t> family_indexes;
  prometheus::ClientMetric::Histogram histogram;
  for (const MetricSample& sample : metrics.samples) {
    const auto [entry, is_new] = family_indexes.try_emplace(sample.name, families.size());
    if (is_new) {
      families.push_back(
          {.name =
               "fenceline_" + absl::StrReplaceAll(sample.name, {{kMicrosecondsUnit, "_seconds"}}),
           .help = std::string(find_metric_help(sample.name))});
    }
    add_sample(families[entry->second], sample, histogram);
  }
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace fenceline::monitoring
