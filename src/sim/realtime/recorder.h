// Records some of this machine's devices, as any client would read them.
#pragma once

#include <map>

#include "client/client.h"
#include "realtime/crew.h"
#include "realtime/rig.h"

namespace canopy::realtime {

class Recorder {
 public:
  struct Subject {
    DeviceId id = 0;
    std::string endpoint;
    double enter_s = 0;
    double leave_s = 0;
    std::shared_ptr<run::FileRecords> records;
  };

  explicit Recorder(const Stage& stage) : stage_(stage) {}

  // For any thread, when the device enters.
  void add(Subject subject) { newcomers_.post(std::move(subject)); }
  // For any thread: every output that was due by then has been handed to its records.
  double reached_s() const { return reached_s_; }
  bool turn();
  // Writes what is still held, after the last turn.
  void finish();

 private:
  struct Held {
    std::shared_ptr<run::FileRecords> records;
    hal::Output output;
    double latency_ms = 0;
  };

  void follow(const Subject& subject);
  void write_held();

  const Stage& stage_;
  Mailbox<Subject> newcomers_;
  client::Client client_;
  std::multimap<double, DeviceId> departures_;
  std::vector<Held> held_;
  double write_s_ = 0;
  std::atomic<double> reached_s_ = 0;
};

}  // namespace canopy::realtime
