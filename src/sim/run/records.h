// Turns what the world knows into the records that the checker reads.
#pragma once

#include "link/identity/sealer.h"
#include "records/records.h"
#include "run/options.h"
#include "world/world.h"

namespace canopy::run {

// Where one device's records go.
class Records {
 public:
  virtual ~Records() = default;
  virtual void add_output(const hal::Output& output, double latency_ms) = 0;
  virtual void add_truth(const records::TruthLine& truth) = 0;
  virtual void add_audit(const records::AuditRecord& record) = 0;
};

records::RunInfo run_info(const world::World& world, const Options& options);

// Arrival minus the true end of the epoch's window.
double latency_ms(const world::World& world, Epoch epoch, double arrival_s);

// The first epoch that a client expects of a device that it follows from `from_s`, and when it is due.
struct FirstOutput {
  Epoch epoch = 0;
  double due_s = 0;
};
FirstOutput first_output(const world::World& world, double from_s);

records::AuditRecord synced_record(DeviceId id, const hal::GridRecord& grid, double time_s);

// A datagram from `from` to `to`, as seen at the end whose keys `sealer` has. A multicast is sent to 0.
// Nothing unless it carries a grid.
std::optional<records::AuditRecord> datagram_record(records::AuditRecord::Kind kind, link::Sealer& sealer,
                                                    DeviceId from, DeviceId to, ByteView datagram,
                                                    double time_s);

}  // namespace canopy::run
