#include "realtime/recorder.h"

namespace canopy::realtime {
namespace {

constexpr int kTurnMs = 50;
// Every device's output comes in the same few milliseconds. Lines are formatted after that rush.
constexpr double kQuietFromS = 0.27;

}  // namespace

bool Recorder::turn() {
  for (const Subject& subject : newcomers_.take()) follow(subject);
  // Read before the poll, which then deals with every deadline up to this time, however late it runs.
  const double now_s = stage_.clock.now_s();
  client_.poll(kTurnMs);
  for (; !departures_.empty() && departures_.begin()->first <= now_s;
       departures_.erase(departures_.begin())) {
    client_.remove(departures_.begin()->second);
  }
  if (now_s >= write_s_) {
    write_held();
    reached_s_ = now_s;
    write_s_ = std::floor(now_s - kQuietFromS) + 1 + kQuietFromS;
  }
  return true;
}

void Recorder::finish() {
  for (const Subject& subject : newcomers_.take()) follow(subject);
  client_.poll(0);
  write_held();
}

void Recorder::follow(const Subject& subject) {
  const world::World& world = stage_.world;
  // A machine that has lost power may have recorded any epoch before it came back.
  const Epoch from = stage_.from_s > 0 ? world.first_epoch() + static_cast<Epoch>(stage_.from_s) : 0;
  // A machine that was frozen learns late that a device has left.
  const Epoch end = world.first_epoch() + static_cast<Epoch>(subject.leave_s) + 1;
  client_.add(subject.id, subject.endpoint,
              [this, from, end, records = subject.records](const hal::Output& output) {
                if (output.status != hal::Status::kFix && (output.epoch < from || output.epoch >= end))
                  return;
                const double arrival_s = stage_.clock.time_s(client_.arrival_ns());
                held_.push_back({records, output, run::latency_ms(stage_.world, output.epoch, arrival_s)});
              });
  const run::FirstOutput first = run::first_output(world, subject.enter_s);
  client_.expect(subject.id, first.epoch, stage_.clock.monotonic_ns(first.due_s));
  departures_.emplace(subject.leave_s, subject.id);
}

void Recorder::write_held() {
  for (const Held& held : held_) held.records->add_output(held.output, held.latency_ms);
  held_.clear();
}

}  // namespace canopy::realtime
