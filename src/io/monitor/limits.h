// The size limits and timeouts of monitoring. They keep observers from slowing a node down.
#pragma once

#include "base/runtime.h"

namespace shardkeep {

// The HTTP server. A connection beyond the limit closes the oldest, so that idle callers cannot
// keep out a health check.
inline constexpr size_t kMaxHttpConnections = 64;
// Requests have no body, and each connection serves one, so both of these are small.
inline constexpr size_t kMaxHttpRequestBytes = 8 * kKiB;
inline constexpr Duration kMaxHttpConnectionTime = 15s;
// The pause after accept() fails, as it does while the process has no free descriptor.
inline constexpr Duration kHttpAcceptRetryDelay = 100ms;

// A cluster report asks every node, so it is reused however many people watch: for 1 s in a small
// cluster, and for 9 s with 4,000 nodes.
inline constexpr Duration kMinReportLifetime = 1s;
inline constexpr Duration kReportLifetimePerNode = 2ms;
// The HTTP requests that may wait for the next report. Further ones get a 503.
inline constexpr size_t kMaxWaitingForReport = 64;
// Nodes are asked in batches, because the node that asks has its own work to do in between.
inline constexpr size_t kReportBatch = 32;
inline constexpr Duration kReportBatchPause = 10ms;
// A report is completed without the nodes that have not answered by then.
inline constexpr Duration kReportTimeout = 2s;
// The member that sweeps etcd is asked again so often, if the report lacks only the end of its
// sweep.
inline constexpr int kReportWaitsForSweepRounds = 5;
inline constexpr Duration kReportWaitsForSweepPause = 100ms;
// Several nodes are asked whether etcd answers, because one may be cut off from it.
inline constexpr size_t kNodesAskedAboutTheCatalog = 3;
// Repair starts slowly, with a few fragments. So its rate is shown only once it has run for the
// first time and written this share of what is left, or else has run for the second time.
inline constexpr std::chrono::duration<double> kMinRepairRateSample = 3s;
inline constexpr double kRepairRateSampleShare = 0.05;
inline constexpr std::chrono::duration<double> kAmpleRepairRateSample = 15s;

// How often a node checks its own state for alarms to log.
inline constexpr Duration kAlarmCheckPeriod = 5s;
// An alarm about a counter lasts this long after the counter last grew, so that it does not flap.
inline constexpr Duration kCounterAlarmDuration = 1min;

}  // namespace shardkeep
