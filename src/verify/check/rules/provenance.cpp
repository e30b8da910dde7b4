#include "check/rules/provenance.h"

#include <fmt/format.h>

#include <algorithm>

#include "check/promises.h"
#include "check/rules/device_history.h"
#include "check/rules/line_rules.h"
#include "check/rules/sequence_rules.h"

namespace canopy::check {
namespace {

Fingerprint fingerprint(std::uint64_t hash) { return static_cast<Fingerprint>(hash); }

bool overlap(const LoggedGrid& a, const LoggedGrid& b) {
  return a.satellites.intersects(b.satellites) && a.from_ms < b.to_ms && b.from_ms < a.to_ms;
}

// Parts take letters in order. A message under a letter holds the sum of the parts up to that one.
GridName part_after(GridName grid, int steps) {
  if (!grid.part.empty()) grid.part.back() = static_cast<char>(grid.part.back() + steps);
  return grid;
}

bool has_earlier_part(const GridName& grid) { return grid.part.size() == 1 && grid.part.front() > 'a'; }

// A forger makes no promise of what it sends. A grid leaves within two seconds of its window's start.
bool may_be_forged(const RunInfo& run, const GridName& grid) {
  const auto from_s = static_cast<double>(grid.epoch - run.start_epoch);
  return std::ranges::any_of(run.events, [&](const EventInfo& event) {
    return event.kind == "forge" && !event.only_bulletins && from_s + 2 > event.at_s &&
           from_s < event.at_s + event.for_s && drew(event, grid.device);
  });
}

void verify_part(DeviceId sender, const std::string& part, const UsedGrids& used, const SenderLog& log,
                 Epoch lost_before, std::string_view machine, Tally& tally) {
  static const LoggedGrids none;
  const auto found = log.parts.find(part);
  const LoggedGrids& logged = found == log.parts.end() ? none : found->second;
  bool comparable = used.has_digest;
  Fingerprint digest = 0;
  used.epochs.for_each([&](Epoch epoch) {
    const auto rank = logged.epochs.rank(epoch);
    if (rank && *rank < logged.fingerprints.size()) {
      digest += logged.fingerprints[*rank];
    } else {
      comparable = false;
    }
    if (rank) {
      ++tally.grids_verified;
    } else if (epoch < std::max(log.kept_from, lost_before)) {
      ++tally.grids_unverifiable;
    } else {
      tally.breach(promise::kLogged, fmt::format("{} was used on {}, but is not in its sender's log",
                                                 to_string({sender, epoch, part}), machine));
    }
  });
  if (comparable && digest != used.digest) {
    tally.breach(promise::kSameContent,
                 fmt::format("the grids of device {} that reached {} differ from its log", sender, machine));
  }
}

}  // namespace

void Provenance::add_presence(DeviceId device, Epoch epoch) {
  Sender& sender = senders_[device];
  sender.local = true;
  sender.last_present = std::max(sender.last_present, epoch);
}

void Provenance::add_logged(const LoggedGrid& grid, int copy) {
  const auto breach = [&](std::string_view promise, const std::string& what) {
    breach_at(tally_, promise, grid.name.device, grid.name.epoch, what);
  };
  Sender& sender = senders_[grid.name.device];
  sender.local = true;
  const auto [first, last] = sender.logged.equal_range(grid.name.epoch);
  for (auto it = first; it != last; ++it) {
    Copy& earlier = it->second;
    if (earlier.grid.name != grid.name) continue;
    if (earlier.copy == copy || earlier.grid.hash != grid.hash) {
      breach(promise::kEpochReuse, to_string(grid.name) + " was logged twice");
    }
    earlier.copy = copy;
    return;
  }
  for (auto it = first; it != last; ++it) {
    if (overlap(it->second.grid, grid)) {
      breach(promise::kDisjoint,
             fmt::format("parts {} and {} share signal", it->second.grid.name.part, grid.name.part));
    }
  }
  if (grid.from_ms < 0 || grid.from_ms >= grid.to_ms || grid.to_ms > kWindowMs) {
    breach(promise::kGridEpoch,
           fmt::format("{} spans {} to {} ms", to_string(grid.name), grid.from_ms, grid.to_ms));
  }
  sender.logged.emplace(grid.name.epoch, Copy{grid, copy});
}

void Provenance::add_audit(const AuditRecord& record) {
  Receiver& receiver = receivers_[record.device];
  receiver.last_record_s = std::max(receiver.last_record_s, record.time_s);
  switch (record.kind) {
    case AuditRecord::Kind::kSynced:
      senders_[record.device].synced.insert_or_assign(record.grid, record);
      break;
    case AuditRecord::Kind::kSent:
      add_sent(record);
      break;
    case AuditRecord::Kind::kDelivered:
      receiver.delivered[record.grid.epoch].push_back(record);
      break;
  }
}

void Provenance::add_sent(const AuditRecord& record) {
  const auto breach = [&](std::string_view promise, std::string_view what) {
    breach_at(tally_, promise, record.device, record.grid.epoch,
              fmt::format("{} was sent at {:.3f} s, {}", to_string(record.grid), record.time_s, what));
  };
  Sender& sender = senders_[record.grid.device];
  const auto [sent, is_first] = sender.sent.try_emplace(record.grid, record.hash);
  if (!is_first && sent->second != record.hash)
    breach(promise::kEpochReuse, "and before that with other content");
  for (GridName part = record.grid;; part = part_after(part, -1)) {
    const auto synced = sender.synced.find(part);
    if (synced == sender.synced.end() || synced->second.time_s > record.time_s)
      breach(promise::kSyncedFirst,
             part == record.grid ? "before it was synced" : "before a part inside it was synced");
    if (!has_earlier_part(part)) break;
  }
}

std::optional<std::uint64_t> Provenance::delivered_hash(const OutputLine& fix, const GridName& grid) {
  // The files round times to a microsecond.
  constexpr double kRoundingS = 2e-6;
  const double used_s = static_cast<double>(fix.epoch + 1 - run_.start_epoch) + fix.latency_ms / 1000;
  Receiver& receiver = receivers_[fix.device];
  for (const AuditRecord& delivery : receiver.delivered[grid.epoch]) {
    if (delivery.grid == grid && delivery.time_s <= used_s + kRoundingS) return delivery.hash;
  }
  const bool records_lost = excused(run_, fix.epoch) || (!run_.complete && receiver.last_record_s < used_s);
  if (!records_lost) {
    breach_at(tally_, promise::kDeliveredFirst, fix.device, fix.epoch,
              to_string(grid) + " had not been delivered");
  }
  return std::nullopt;
}

void Provenance::add_output(const OutputLine& output) {
  for (const GridName& grid : output.grids) {
    if (output.status != hal::Status::kFix || grid.device == 0) continue;
    Use& use = senders_[grid.device].used.try_emplace(grid, Use{output.device, {}}).first->second;
    const auto is_named = [&](int steps) {
      return std::ranges::count(output.grids, part_after(grid, steps)) > 0;
    };
    if (has_earlier_part(grid) && !is_named(-1))
      breach_at(tally_, promise::kGridsNamed, output.device, output.epoch,
                to_string(grid) + " is named without the part before it");
    // A part that is inside a later one's sum arrived with that sum.
    if (!run_.audit || grid.device == output.device || is_named(1)) continue;
    const auto hash = delivered_hash(output, grid);
    if (may_be_forged(run_, grid)) continue;
    if (hash && use.hash && hash != use.hash) {
      breach_at(tally_, promise::kSameContent, output.device, output.epoch,
                fmt::format("{} reached another device with other content", to_string(grid)));
    }
    if (hash) use.hash = hash;
  }
  auto& delivered = receivers_[output.device].delivered;
  delivered.erase(delivered.begin(), delivered.lower_bound(output.epoch));
}

// The log's ten minutes end with its newest grid, unless that bears an epoch still to come. A
// provisional grid bears none, and may be as new as the device's last second.
Epoch Provenance::kept_from(const Sender& sender) const {
  if (run_.logs_lag) return std::numeric_limits<Epoch>::max();
  if (sender.has_provisional) return sender.last_present - kLogKeepsS;
  return sender.logged.empty() ? 0
                               : std::min(sender.logged.rbegin()->first, sender.last_present) - kLogKeepsS;
}

void Provenance::verify(const Sender& sender, const GridName& name, std::optional<std::uint64_t> hash,
                        std::string_view how) {
  const auto [first, last] = sender.logged.equal_range(name.epoch);
  const auto found =
      std::find_if(first, last, [&](const auto& entry) { return entry.second.grid.name == name; });
  if (found == last && name.epoch < kept_from(sender)) {
    ++tally_.grids_unverifiable;
  } else if (found == last) {
    tally_.breach(promise::kLogged,
                  fmt::format("{} was {}, but is not in its sender's log", to_string(name), how));
  } else if (hash && *hash != found->second.grid.hash) {
    tally_.breach(promise::kSameContent,
                  fmt::format("{} was {}, but its log holds other content", to_string(name), how));
  }
}

SenderLog Provenance::evidence(const Sender& sender) const {
  SenderLog log{{}, kept_from(sender)};
  for (const auto& [epoch, copy] : sender.logged) {
    LoggedGrids& part = log.parts[copy.grid.name.part];
    part.epochs.append(epoch);
    if (run_.audit) part.fingerprints.push_back(fingerprint(copy.grid.hash));
  }
  return log;
}

void Provenance::finish(Summary& summary) {
  const bool shared = run_.hosts.size() > 1;
  for (const auto& [device, sender] : senders_) {
    if (shared && !sender.local) {
      for (const auto& [name, use] : sender.used) {
        UsedGrids& used = summary.used[device][name.part];
        used.epochs.append(name.epoch);
        used.has_digest = used.has_digest && use.hash;
        used.digest += fingerprint(use.hash.value_or(0));
      }
      continue;
    }
    for (const auto& [name, hash] : sender.sent) verify(sender, name, hash, "sent");
    for (const auto& [name, use] : sender.used) {
      verify(sender, name, use.hash, fmt::format("used by device {}", use.by));
      if (sender.logged.contains(name.epoch)) ++tally_.grids_verified;
      if (use.hash && !sender.sent.contains(name) && run_.complete && !excused(run_, name.epoch)) {
        tally_.breach(promise::kSyncedFirst, to_string(name) + " was delivered, but never seen to be sent");
      }
    }
    if (shared) summary.logged[device] = evidence(sender);
  }
  // A machine that came back emptied has no record of its devices that had left by then. It names them, so
  // that its loss excuses their grids and no other sender's.
  if (shared && !run_.logs_lag && !run_.down.empty() && run_.down.front().from <= run_.start_epoch) {
    for (const auto& stay : run_.stays) summary.logged.try_emplace(stay.device);
  }
}

void verify_across_machines(std::span<const Summary> machines, const FailedMachines& failed, Tally& tally) {
  std::unordered_map<DeviceId, std::pair<const SenderLog*, Epoch>>
      logs;  // with the epoch before which it is lost
  for (const Summary& machine : machines) {
    const Epoch lost_before = logs_lost_before(machine, failed);
    for (const auto& [device, log] : machine.logged) {
      if (!logs.try_emplace(device, &log, lost_before).second)
        throw InputError(fmt::format("device {} is on two machines", device));
    }
  }
  const bool all_known = machines.size() >= machines.front().run.hosts.size() &&
                         std::ranges::none_of(machines, &Summary::logs_lag);
  const SenderLog unknown{{}, all_known ? 0 : std::numeric_limits<Epoch>::max()};
  for (const Summary& machine : machines) {
    const std::string name = fmt::format("machine {}", machine.run.host_index);
    for (const auto& [sender, parts] : machine.used) {
      const auto found = logs.find(sender);
      const auto [log, lost_before] = found == logs.end() ? std::pair(&unknown, Epoch{0}) : found->second;
      for (const auto& [part, used] : parts) {
        verify_part(sender, part, used, *log, lost_before, name, tally);
      }
    }
  }
}

}  // namespace canopy::check
