#include "daemon/fleet/remote_write.h"

#include <fmt/core.h>
#include <snappy-c.h>
#include <sodium.h>

#include <protozero/pbf_writer.hpp>

#include "daemon/version.h"
#include "link/identity/keys.h"
#include "standalone/http.h"
#include "standalone/loaded_library.h"

namespace canopy::daemon {
namespace {

// Of two samples in one lane and millisecond, the server keeps one. See journal/system/fleet-health.md.
constexpr std::uint32_t kLanes = 32;
// So that the dates do not tie one rider's venues together.
constexpr std::uint32_t kScatterMs = 30'000;

// The fields of prompb's WriteRequest, TimeSeries, Label and Sample.
enum Field : std::uint8_t {
  kTimeSeries = 1,
  kLabel = 1,
  kSample = 2,
  kLabelName = 1,
  kLabelValue = 2,
  kSampleValue = 1,
  kSampleTime = 2,
};

struct Snappy {
  standalone::LoadedLibrary library{"libsnappy.so.1", "libsnappy1v5"};
  decltype(snappy_max_compressed_length)* most_bytes =
      library.find<decltype(snappy_max_compressed_length)>("snappy_max_compressed_length");
  decltype(snappy_compress)* compress = library.find<decltype(snappy_compress)>("snappy_compress");
};

std::string compressed(const std::string& bytes) {
  static const Snappy snappy;
  std::size_t size = snappy.most_bytes(bytes.size());
  std::string result(size, 0);
  snappy.compress(bytes.data(), bytes.size(), result.data(), &size);
  result.resize(size);
  return result;
}

// The labels must be in the order of their names.
void add_series(protozero::pbf_writer& request, const std::map<std::string_view, std::string_view>& labels,
                std::uint64_t count, std::int64_t unix_ms) {
  protozero::pbf_writer series(request, kTimeSeries);
  for (const auto& [name, value] : labels) {
    protozero::pbf_writer label(series, kLabel);
    label.add_string(kLabelName, name.data(), name.size());
    label.add_string(kLabelValue, value.data(), value.size());
  }
  protozero::pbf_writer sample(series, kSample);
  sample.add_double(kSampleValue, static_cast<double>(count));
  sample.add_int64(kSampleTime, unix_ms);
}

bool is_success(const standalone::Reply& reply) { return reply.status / 100 == 2; }

[[noreturn]] void fail(const standalone::Reply& reply) {
  throw InputError(fmt::format("the server answers {}: {}", reply.status, reply.text));
}

}  // namespace

std::string write_request(const Report& report, std::int64_t unix_s) {
  link::start_sodium();
  const std::string_view version = built_version();
  std::string bytes;
  protozero::pbf_writer request(bytes);
  for (const auto& [venue, counts] : report) {
    const std::string lane = std::to_string(::randombytes_uniform(kLanes));
    const std::int64_t unix_ms = 1000 * unix_s - ::randombytes_uniform(kScatterMs);
    for (const auto& [series, count] : counts) {
      add_series(request,
                 {{"__name__", series.metric},
                  {series.label, series.value},
                  {"lane", lane},
                  {"release", version.substr(0, version.find('+'))},
                  {"venue", venue}},
                 count, unix_ms);
    }
  }
  return compressed(bytes);
}

void Outbox::add(Report report, std::int64_t now_s) {
  if (report.empty()) return;
  reports_.emplace_back(now_s, std::move(report));
  if (reports_.size() > kMostReports) reports_.pop_front();
}

void Outbox::send(std::int64_t now_s, const std::stop_token& stop) {
  std::erase_if(reports_, [&](const auto& dated) { return now_s - dated.first > kKeptS; });
  if (unconfirmed_ && now_s - unconfirmed_->first > kKeptS) unconfirmed_.reset();
  if (reports_.empty() && !unconfirmed_) return;

  standalone::Poster server(url_,
                            {"Content-Type: application/x-protobuf", "Content-Encoding: snappy",
                             "X-Prometheus-Remote-Write-Version: 0.1.0", "User-Agent: canopy", "Expect:"},
                            stop);
  // One sample from a clock that is far ahead would make Prometheus refuse the whole fleet's as too old. So
  // an empty request asks for the server's time.
  const standalone::Reply greeting = server.post(write_request({}, 0));
  if (!is_success(greeting)) fail(greeting);
  if (!greeting.unix_s) throw InputError("the server's answer has no Date");
  while (unconfirmed_ || !reports_.empty()) {
    if (!unconfirmed_) {
      Report sum;
      for (const auto& dated : std::exchange(reports_, {})) add_to(sum, dated.second);
      unconfirmed_ = {now_s, write_request(sum, *greeting.unix_s)};
    }
    const standalone::Reply reply = server.post(unconfirmed_->second);
    constexpr long kTooManyRequests = 429;
    if (reply.status / 100 != 5 && reply.status != kTooManyRequests) unconfirmed_.reset();
    if (!is_success(reply)) fail(reply);
  }
}

}  // namespace canopy::daemon
