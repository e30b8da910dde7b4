#include "run/records.h"

#include <cmath>

#include "world/truth.h"

namespace canopy::run {

records::RunInfo run_info(const world::World& world, const Options& options) {
  const world::Scenario& scenario = world.scenario();
  records::RunInfo info;
  info.seed = scenario.seed;
  info.signal = options.signal == Signal::kSamples ? "samples" : "correlator";
  info.solo = options.solo;
  info.audit = options.audit;
  info.twin_rule = options.twin_rule;
  info.start_epoch = world.first_epoch();
  info.duration_s = scenario.duration_s;
  info.kbit_s = scenario.link.kbit_s;
  for (const world::Member& member : world.population().members) {
    const world::SecondSpan span = world::truth_seconds(world, member.id);
    if (span.first < span.end)
      info.stays.push_back({member.id, span.first, span.end, member.has_ephemerides});
  }
  for (const world::Venue& venue : scenario.venues) {
    if (venue.copies == 1 && venue.name.find('.') != std::string::npos)
      info.dotted_venues.push_back(venue.name);
  }
  for (std::size_t index = 0; index < scenario.events.size(); ++index) {
    const world::Event& event = scenario.events[index];
    info.events.push_back({.kind = std::string(world::name_of(event.kind)),
                           .at_s = event.at_s,
                           .for_s = event.for_s,
                           .venue = event.venue,
                           .devices = world.population().drawn[index],
                           .kbit_s = event.link.kbit_s.value_or(0),
                           .time_s = event.time_s,
                           .group = event.group,
                           .only_bulletins = world::spoils_only_bulletins(event),
                           .factor = event.kind == world::EventKind::kSlowCpu ? event.factor : 0,
                           .counted_gap_ms = event.silent ? 0 : event.gap_ms});
  }
  return info;
}

double latency_ms(const world::World& world, Epoch epoch, double arrival_s) {
  return 1000 * (arrival_s - static_cast<double>(epoch + 1 - world.first_epoch()));
}

FirstOutput first_output(const world::World& world, double from_s) {
  const double second = std::ceil(from_s);
  return {world.first_epoch() + static_cast<Epoch>(second), second + 1.25};
}

records::AuditRecord synced_record(DeviceId id, const hal::GridRecord& grid, double time_s) {
  return {.device = id,
          .kind = records::AuditRecord::Kind::kSynced,
          .time_s = time_s,
          .grid = {id, grid.epoch, std::string(1, grid.part)},
          .hash = records::payload_hash(grid.published())};
}

std::optional<records::AuditRecord> datagram_record(records::AuditRecord::Kind kind, link::Sealer& sealer,
                                                    DeviceId from, DeviceId to, ByteView datagram,
                                                    double time_s) {
  const bool sent = kind == records::AuditRecord::Kind::kSent;
  const std::optional<link::Opened> opened = sealer.read(sent ? to : from, datagram);
  if (!opened || !opened->message || !opened->message->grid) return std::nullopt;
  const link::SharedGrid& grid = *opened->message->grid;
  return records::AuditRecord{.device = sent ? from : to,
                              .kind = kind,
                              .time_s = time_s,
                              .peer = sent ? to : from,
                              .grid = {opened->header.from, grid.epoch, std::string(1, grid.part)},
                              .hash = records::payload_hash(grid.payload)};
}

}  // namespace canopy::run
