// The checker's types that the benchmark records and reports.
#pragma once

#include "checker/availability.h"
#include "checker/history_checker.h"

namespace fenceline::bench {

using checker::append_violations;
using checker::CheckerOptions;
using checker::ClientBatch;
using checker::DeliveryRecord;
using checker::Histogram;
using checker::HistoryChecker;
using checker::kRecordsPerBatch;
using checker::Operation;
using checker::OrderRecord;
using checker::OrderResult;
using checker::ReadResult;
using checker::ServiceExpectation;
using checker::ServicePeriod;
using checker::Shard;
using checker::SlotReadRecord;
using checker::StreamBatch;
using checker::Violation;
using checker::Wait;

}  // namespace fenceline::bench
