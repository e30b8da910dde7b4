// Follows each grid from its sender's log, over the network, into the fixes that name it.
#pragma once

#include <unordered_map>

#include "check/faults.h"

namespace canopy::check {

class Provenance {
 public:
  Provenance(const RunInfo& run, Tally& tally) : run_(run), tally_(tally) {}

  // Marks the device as this machine's, and alive in that epoch.
  void add_presence(DeviceId device, Epoch epoch);
  void add_logged(const LoggedGrid& grid, int copy);
  void add_provisional(DeviceId device) { senders_[device].has_provisional = true; }
  void add_audit(const AuditRecord& record);
  void add_output(const OutputLine& output);
  // Verifies the grids of this machine's devices, and leaves the evidence for the rest in the summary.
  void finish(Summary& summary);

 private:
  struct Copy {
    LoggedGrid grid;
    int copy = 0;
  };
  struct Use {
    DeviceId by = 0;
    std::optional<std::uint64_t> hash;  // as delivered
  };
  struct Sender {
    bool local = false;
    bool has_provisional = false;
    Epoch last_present = 0;
    std::multimap<Epoch, Copy> logged;
    std::map<GridName, AuditRecord> synced;
    std::map<GridName, std::uint64_t> sent;
    std::map<GridName, Use> used;
  };
  struct Receiver {
    double last_record_s = 0;
    std::map<Epoch, std::vector<AuditRecord>> delivered;
  };

  void add_sent(const AuditRecord& record);
  std::optional<std::uint64_t> delivered_hash(const OutputLine& fix, const GridName& grid);
  void verify(const Sender& sender, const GridName& name, std::optional<std::uint64_t> hash,
              std::string_view how);
  SenderLog evidence(const Sender& sender) const;
  Epoch kept_from(const Sender& sender) const;

  const RunInfo& run_;
  Tally& tally_;
  std::map<DeviceId, Sender> senders_;
  std::unordered_map<DeviceId, Receiver> receivers_;
};

// Holds what each machine used from others against their logs. If a machine is missing or still running,
// a sender that none of them knows is counted as unverifiable and not as a breach.
void verify_across_machines(std::span<const Summary> machines, const FailedMachines& failed, Tally& tally);

}  // namespace canopy::check
