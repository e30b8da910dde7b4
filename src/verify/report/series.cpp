#include "report/series.h"

#include "check/promises.h"

namespace canopy::report {
namespace {

using nlohmann::json;

constexpr double kMaxSteps = 1000;

// Not-a-number becomes null, which is a gap in the line.
double rounded(double value) { return std::round(value * 10) / 10; }

json percentile(const std::vector<check::Histogram>& series, double percent) {
  json values = json::array();
  for (const check::Histogram& step : series) values.push_back(rounded(step.percentile(percent)));
  return values;
}

json percent(const std::vector<check::Rate>& seconds, std::size_t step_s, std::size_t steps) {
  std::vector<check::Rate> rates(steps);
  for (std::size_t t = 0; t < std::min(seconds.size(), steps * step_s); ++t)
    rates[t / step_s].merge(seconds[t]);
  json values = json::array();
  for (const check::Rate& rate : rates) values.push_back(rounded(100 * rate.value()));
  return values;
}

}  // namespace

Series::Series(const check::RunInfo& run)
    : start_(run.start_epoch),
      step_s_(static_cast<Epoch>(std::max(1.0, std::ceil(run.duration_s / kMaxSteps)))),
      latency_ms_(static_cast<std::size_t>(std::ceil(run.duration_s / static_cast<double>(step_s_)))),
      link_kbit_s_(latency_ms_.size()) {}

void Series::count(std::vector<check::Histogram>& series, Epoch epoch, double value) const {
  const Epoch step = (epoch - start_) / step_s_;
  if (epoch >= start_ && step < std::ssize(series)) series[step].add(value);
}

void Series::add(const check::DeviceRecords& records) {
  for (const check::OutputLine& output : records.outputs) {
    if (output.status != hal::Status::kMissed) count(latency_ms_, output.epoch, output.latency_ms);
  }
  double bytes = 0;
  for (std::size_t k = 0; k < records.truth.size(); ++k) {
    bytes += records.truth[k].link_bytes;
    if (k >= check::kRateWindowS) bytes -= records.truth[k - check::kRateWindowS].link_bytes;
    count(link_kbit_s_, records.truth[k].epoch, bytes * 8 / 1000 / check::kRateWindowS);
  }
}

json Series::to_json(const check::Timeline& timeline) const {
  return {{"step_s", step_s_},
          {"good", percent(timeline.good, step_s_, latency_ms_.size())},
          {"fixing", percent(timeline.fixing, step_s_, latency_ms_.size())},
          {"latency_p50", percentile(latency_ms_, 50)},
          {"latency_max", percentile(latency_ms_, 100)},
          {"link_p50", percentile(link_kbit_s_, 50)},
          {"link_max", percentile(link_kbit_s_, 100)}};
}

}  // namespace canopy::report
