#include <bitset>
#include <condition_variable>
#include <map>
#include <mutex>

#include "generator/iq_generator.h"
#include "realtime/sources/signal_source.h"

namespace canopy::realtime {
namespace {

// A device is topped up to nearly all that its front end holds, so threads that may not raise their
// priority lose nothing while the daemons rush for their deadline.
constexpr std::int64_t kAheadFrames = frontend::kMaxFramesAhead;
constexpr double kTopUpS = 0.07;
constexpr std::int64_t kCommittedFrames = 16;
// Samples that are later than this are lost, as in a front end that overruns.
constexpr std::int64_t kLatestFrames = 40;
// Waking a thread costs as much as tens of a device's frames. So one thread watches the queue and serves many
// devices at each wake, and the others sleep until it falls behind, or until they must look for the run's
// end.
constexpr double kWatchS = 0.02;
constexpr double kBehindS = 0.03;
constexpr std::chrono::milliseconds kStandBy(500);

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
      wait(now_s);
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
    bool asleep = false;
  };
  using Queue = std::multimap<double, Stream>;

  Queue::node_type take_due(double now_s) {
    const std::lock_guard lock(mutex_);
    if (waiting_.empty() || waiting_.begin()->first > now_s) return {};
    if (waiting_.begin()->first < now_s - kBehindS) behind_.notify_one();
    return waiting_.extract(waiting_.begin());
  }

  void wait(double now_s) {
    if (const std::unique_lock watch(watch_, std::try_to_lock); watch) {
      stage_.clock.sleep_until(now_s + kWatchS);
    } else {
      std::unique_lock lock(mutex_);
      behind_.wait_for(lock, kStandBy);
    }
  }

  // A frame's place in the ring is far away, so it is written past the cache. Waiting for those writes takes
  // as long as making a tenth of a frame, so several frames are committed together.
  static void make_frames(Stream& stream, const hal::SleepPlan& plan, std::int64_t first, std::int64_t end) {
    frontend::Feeder& feeder = stream.rig->feeder;
    for (std::int64_t from = first; from < end; from += kCommittedFrames) {
      const std::int64_t count = std::min(kCommittedFrames, end - from);
      std::bitset<kCommittedFrames> made;
      for (std::int64_t k = 0; k < count; ++k) {
        made[k] = plan.around(from + k) == nullptr &&
                  stream.generator.fill(from + k, feeder.begin_frame(from + k), generator::Write::kPastCache);
      }
      generator::finish_writes();
      for (std::int64_t k = 0; k < count; ++k) {
        if (made[k]) {
          feeder.commit_frame(from + k);
        } else if (plan.around(from + k) != nullptr) {
          feeder.sleep_through(from + k);
        }
      }
    }
  }

  void top_up(Stream& stream, double now_s) {
    Rig& rig = *stream.rig;
    const std::int64_t now = rig.truth.oscillator().local_ns(now_s) / kNsPerMs;
    const hal::SleepPlan plan = rig.feeder.sleep_plan();
    // The device may yet wake its front end, so a sleep is not written ahead until its end is near.
    const hal::Interval* sleep = plan.around(now + kAheadFrames);
    const bool was_asleep = std::exchange(stream.asleep, sleep != nullptr);
    const std::int64_t end =
        std::max(stream.next_frame, stream.asleep ? std::max(now, sleep->first) : now + kAheadFrames);
    const std::int64_t oldest = now - kLatestFrames - (was_asleep ? kAheadFrames : 0);
    const auto dead_at = [&](double time_s) { return rig.truth.process_conditions(time_s).dead; };
    if (!dead_at(now_s) || !dead_at(now_s + kAheadFrames * 1e-3 + kTopUpS)) {
      const std::int64_t first = std::max(stream.next_frame, oldest);
      make_frames(stream, plan, first, end);
      lost_ += first - stream.next_frame;
      made_ += end - first;
    }
    rig.feeder.skip_to(end);
    stream.next_frame = end;
  }

  const Stage& stage_;
  std::mutex mutex_;
  std::mutex watch_;  // held by the thread that wakes next
  std::condition_variable behind_;
  Queue waiting_;  // by when each is next topped up
  std::atomic<std::uint64_t> made_ = 0;
  std::atomic<std::uint64_t> lost_ = 0;
};

}  // namespace

std::unique_ptr<SignalSource> make_sample_source(const Stage& stage) {
  return std::make_unique<SampleSource>(stage);
}

}  // namespace canopy::realtime
