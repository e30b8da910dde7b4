#include "standalone/sample_feed.h"

#include <fmt/core.h>

#include <cstring>

#include "standalone/worker.h"

namespace canopy::standalone {
namespace {

constexpr std::int64_t kNapFrames = 80;
constexpr std::int64_t kMostFramesBehind = 1000;
constexpr std::int64_t kLastDeadlineFrames = 300;

using Frame = std::vector<hal::Sample>;

// A silent front end's frames count as lost, which is how the device's status comes to say so.
void deliver(frontend::Feeder& feeder, std::span<const hal::Sample> frame, std::int64_t index) {
  if (frame.empty()) return;
  // std::ranges::copy would go sample by sample.
  std::memcpy(feeder.begin_frame(index).data(), frame.data(), frame.size_bytes());
  feeder.commit_frame(index);
}

std::span<const hal::Sample> unless_silent(const recording::Reader& reader, const Frame& frame) {
  return std::span(frame).first(reader.is_silent() ? 0 : frame.size());
}

}  // namespace

void SampleFeed::play(std::int64_t origin_ns, const std::stop_token& stop) {
  const auto present = [&] { return (os::monotonic_ns() - origin_ns) / kNsPerMs; };
  recording::Reader reader(settings.samples, warn, settings.samples.format.band());
  bool any = false;
  while (!stop.stop_requested()) {
    if (reader.next_frame() >= present() + frontend::kMaxFramesAhead) {
      nap(kNapFrames * kNsPerMs, stop);
      continue;
    }
    if (reader.next_frame() < present() - kMostFramesBehind) reader.skip_to(present());
    const std::int64_t index = reader.next_frame();
    if (!reader.read_frame(feeder.begin_frame(index))) break;
    if (!reader.is_silent()) feeder.commit_frame(index);
    any = true;
  }
  if (!any) {
    throw InputError(settings.samples.data.string() + (settings.play_at_unix_s
                                                           ? " holds no samples from now on: see --start-at"
                                                           : " holds no samples"));
  }
  while (!stop.stop_requested() && present() < reader.next_frame() + kLastDeadlineFrames)
    nap(20 * kNsPerMs, stop);
}

void SampleFeed::keep_time(std::int64_t origin_ns, const std::stop_token& stop) {
  for (const std::int64_t slewed_ns = os::slewed_ns(); !stop.stop_requested(); nap(20 * kNsPerMs, stop))
    oscillator.set_origin(origin_ns + os::slewed_ns() - slewed_ns);
}

void SampleFeed::take(std::span<const hal::Sample> frame, std::int64_t monotonic_ns, std::int64_t slewed_ns) {
  const std::int64_t index = arrivals.arrive(monotonic_ns, slewed_ns);
  oscillator.set_origin(arrivals.origin_ns());
  slipped_ms = arrivals.slipped_ms();
  if (index != next_frame) {
    feeder.note_skip(index - next_frame);
    warn(fmt::format("{} ms of samples never arrived: the radio overflowed, or --rate or --format is wrong",
                     index - next_frame));
  }
  feeder.set_overdue(arrivals.overdue_ms());
  deliver(feeder, frame, index);
  next_frame = index + 1;
}

void SampleFeed::follow(const std::stop_token& stop) {
  recording::Reader reader(settings.samples, warn, settings.samples.format.band());
  Frame frame(reader.samples_per_frame());
  while (!stop.stop_requested() && reader.read_frame(frame))
    take(unless_silent(reader, frame), os::monotonic_ns(), os::slewed_ns());
  throw InputError(fmt::format("the live samples from {} ended after {} ms. A recording needs --time",
                               settings.samples.data.string(), reader.next_frame()));
}

void SampleFeed::listen(const std::stop_token& stop) const {
  PushedSamples samples(*this);
  while (!stop.stop_requested()) {
    const Radio::Block block = settings.radio->read();
    samples.skip(block.lost);
    samples.push(block.bytes);
  }
}

PushedSamples::PushedSamples(SampleFeed feed)
    : feed_(std::move(feed)),
      reader_(feed_.settings.samples, recording::Reader::Pushed{}, feed_.warn,
              feed_.settings.samples.format.band()),
      frame_(reader_.samples_per_frame()) {}

void PushedSamples::push(ByteView bytes) { take(bytes, false); }

// Silence in their place keeps the resampler and the mixer in step with the count.
void PushedSamples::skip(std::int64_t samples) {
  static constexpr std::array<std::uint8_t, 1 << 14> kSilence{};
  auto left = static_cast<std::size_t>(samples * feed_.settings.samples.format.type.bits_per_sample() / 8);
  for (; left > 0; left -= std::min(left, kSilence.size()))
    take(ByteView(kSilence).first(std::min(left, kSilence.size())), true);
}

void PushedSamples::take(ByteView bytes, bool are_lost) {
  const std::int64_t arrived_ns = os::monotonic_ns();
  const std::int64_t slewed_ns = os::slewed_ns();
  for (std::size_t lacking = 0; (lacking = reader_.wanted_bytes() - begun_.size()) <= bytes.size();) {
    ByteView whole = bytes.first(lacking);
    bytes = bytes.subspan(lacking);
    Bytes joined = std::exchange(begun_, {});
    if (!joined.empty()) {
      joined.insert(joined.end(), whole.begin(), whole.end());
      whole = joined;
    }
    const bool is_gap = std::exchange(is_begun_lost_, false) || are_lost;
    if (!reader_.convert(whole, frame_)) continue;
    feed_.take(is_gap ? std::span<const hal::Sample>() : unless_silent(reader_, frame_), arrived_ns,
               slewed_ns);
  }
  is_begun_lost_ |= are_lost && !bytes.empty();
  begun_.insert(begun_.end(), bytes.begin(), bytes.end());
}

}  // namespace canopy::standalone
