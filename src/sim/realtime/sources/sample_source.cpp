#include <map>
#include <mutex>

#include "generator/iq_generator.h"
#include "realtime/sources/signal_source.h"

namespace canopy::realtime {
namespace {

// A device is topped up to nearly all that its front end holds, so the threads can stand aside while the
// daemons rush for their deadline.
constexpr std::int64_t kAheadFrames = frontend::kMaxFramesAhead;
constexpr double kTopUpS = 0.05;
// Samples that are later than this are lost, as in a front end that overruns.
constexpr std::int64_t kLatestFrames = 40;
constexpr double kIdleS = 0.01;

class SampleSource final : public SignalSource {
 public:
  explicit SampleSource(const Stage& stage) : stage_(stage) {}

  void add(std::shared_ptr<Rig> rig) override {
    const double due_s = rig->enter_s - kAheadFrames * 1e-3 + kTopUpS;
    generator::IqGenerator generator(stage_.world, rig->id);
    const std::int64_t first = rig->truth.oscillator().local_ns(rig->enter_s) / kNsPerMs;
    Stream stream{std::move(rig), std::move(generator), first};
    const std::lock_guard lock(mutex_);
    waiting_.emplace(due_s, std::move(stream));
  }

  bool turn() override {
    const double now_s = stage_.clock.now_s();
    Queue::node_type next = take_due(now_s);
    if (!next) {
      stage_.clock.sleep_until(now_s + kIdleS);
    } else if (now_s < next.mapped().rig->leave_s) {
      top_up(next.mapped(), now_s);
      next.key() = now_s + kTopUpS;
      const std::lock_guard lock(mutex_);
      waiting_.insert(std::move(next));
    }
    return true;
  }

  SignalCounts counts() const override { return {made_, lost_}; }

 private:
  struct Stream {
    std::shared_ptr<Rig> rig;
    generator::IqGenerator generator;
    std::int64_t next_frame = 0;
  };
  using Queue = std::multimap<double, Stream>;

  Queue::node_type take_due(double now_s) {
    const std::lock_guard lock(mutex_);
    if (waiting_.empty() || waiting_.begin()->first > now_s) return {};
    return waiting_.extract(waiting_.begin());
  }

  void top_up(Stream& stream, double now_s) {
    Rig& rig = *stream.rig;
    const std::int64_t now = rig.truth.oscillator().local_ns(now_s) / kNsPerMs;
    const std::int64_t end = std::max(stream.next_frame, now + kAheadFrames);
    const auto dead_at = [&](double time_s) { return rig.truth.process_conditions(time_s).dead; };
    if (!dead_at(now_s) || !dead_at(now_s + kAheadFrames * 1e-3 + kTopUpS)) {
      const std::int64_t first = std::max(stream.next_frame, now - kLatestFrames);
      for (std::int64_t frame = first; frame < end; ++frame) {
        if (stream.generator.fill(frame, rig.feeder.begin_frame(frame))) rig.feeder.commit_frame(frame);
      }
      lost_ += first - stream.next_frame;
      made_ += end - first;
    }
    rig.feeder.skip_to(end);
    stream.next_frame = end;
  }

  const Stage& stage_;
  std::mutex mutex_;
  Queue waiting_;  // by when each is next topped up
  std::atomic<std::uint64_t> made_ = 0;
  std::atomic<std::uint64_t> lost_ = 0;
};

}  // namespace

std::unique_ptr<SignalSource> make_sample_source(const Stage& stage) {
  return std::make_unique<SampleSource>(stage);
}

}  // namespace canopy::realtime
