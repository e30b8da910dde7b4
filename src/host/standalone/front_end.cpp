#include "standalone/front_end.h"

#include "hal/correlator.h"
#include "standalone/navigation_download.h"

namespace canopy::standalone {
namespace {

constexpr Epoch kSecondsPerDay = 86400;

// Negative before the start.
LocalNs played_ns(const Settings& settings) {
  constexpr double kMostS = 30 * kSecondsPerDay;
  if (!settings.play_at_unix_s) return 0;
  const double played_s = wall_clock_unix_s() - *settings.play_at_unix_s;
  if (!(std::abs(played_s) < kMostS))
    throw InputError("--start-at is over 30 days from now. It is in Unix seconds");
  return std::llround(played_s * kNsPerSecond);
}

}  // namespace

FrontEnd::FrontEnd(Settings settings, Warn warn)
    : settings_(std::move(settings)),
      warn_(std::move(warn)),
      feeder_(hal::samples_per_ms(settings_.samples.format.band())),
      oscillator_(feeder_),
      first_(std::max<LocalNs>(played_ns(settings_), 0)),
      assistant_(settings_, warn_, feeder_, first_),
      first_epoch_(assistant_.time_at(first_).seconds),
      sensors_(settings_, warn_, feeder_) {
  const std::int64_t origin_ns = os::monotonic_ns() - played_ns(settings_);
  if (!settings_.live()) oscillator_.set_origin(origin_ns);
  SampleFeed feed{settings_, warn_, feeder_, oscillator_, slipped_ms_};
  if (settings_.is_pushed && !settings_.guest) {
    pushed_.emplace(feed);
  } else {
    sample_worker_ = std::make_unique<Worker>(
        [this, origin_ns, feed](const std::stop_token& stop) mutable {
          if (settings_.guest) return feed.keep_time(origin_ns, stop);
          if (settings_.radio) return feed.listen(stop);
          settings_.live() ? feed.follow(stop) : feed.play(origin_ns, stop);
        },
        !settings_.guest && !settings_.radio);
  }
  assistance_worker_ = std::make_unique<Worker>(
      [this](const std::stop_token& stop) { assistant_.run(oscillator_, sensors_, stop); });
  sensor_worker_ =
      std::make_unique<Worker>([this](const std::stop_token& stop) { sensors_.run(oscillator_, stop); });
  if (settings_.navigation_url.empty()) return;
  download_worker_ = std::make_unique<Worker>([this](const std::stop_token& stop) {
    NavigationDownload(settings_.navigation_url, settings_.navigation)
        .run(
            warn_, [this] { reload(); }, stop);
  });
}

void FrontEnd::push(ByteView samples) {
  if (!pushed_) throw InputError("a guest takes no samples");
  pushed_->push(samples);
}

std::optional<Epoch> FrontEnd::seconds_left() const {
  const recording::Description& samples = settings_.samples;
  std::error_code is_no_file;
  const std::uint64_t size = std::filesystem::file_size(samples.data, is_no_file);
  if (is_no_file) return std::nullopt;
  const auto bytes =
      static_cast<double>(std::min(size - std::min(size, samples.first_byte), samples.most_bytes));
  const double length_s = 8 * bytes / samples.format.type.bits_per_sample() / samples.format.rate_hz;
  return static_cast<Epoch>(length_s - static_cast<double>(oscillator_.now().value_or(0)) / kNsPerSecond);
}

bool FrontEnd::finished() const {
  assistance_worker_->finished();
  sensor_worker_->finished();
  if (download_worker_) download_worker_->finished();
  return sample_worker_ && sample_worker_->finished();
}

}  // namespace canopy::standalone
