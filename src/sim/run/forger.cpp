#include "run/forger.h"

#include "hal/call_guard.h"
#include "link/bulk.h"
#include "run/forgery.h"
#include "run/keys.h"

namespace canopy::run {

std::optional<hal::GroupId> Forger::divert(hal::GroupId group, double time_s) const {
  if (group != hal::kDiscoveryGroup && !hal::is_called(group)) return group;
  const std::optional<int> event = world_.device(id_).latest_event(world::EventKind::kForge, time_s);
  const world::Beacons beacons = event ? world_.scenario().events[*event].beacons : world::Beacons::kHonest;
  if (beacons == world::Beacons::kSilent) return std::nullopt;
  return beacons == world::Beacons::kFast && !hal::is_pip_group(group) ? hal::kDiscoveryGroup : group;
}

Bytes Forger::alter_parcel(DeviceId to, ByteView sealed, world::Relaying relaying, double time_s) {
  const std::optional<link::Parcel> parcel = sealer_->open_parcel(sealed, 0, to);
  const Bytes note = parcel ? bulletins_.forge(relaying, parcel->body, time_s) : Bytes();
  return note.empty() ? note
                      : link::bulk_datagram(link::SectionType::kParcel, sealer_->seal_parcel(to, note, 0));
}

// A host's time is `time_s` off. A guest asks for all that it can, and poses as a witness that needs its
// peers' help.
Bytes Forger::alter_guest_terms(DeviceId to, link::Opened opened, const world::Event& event) {
  link::Header& header = opened.header;
  if (opened.guest_pass) {
    const double off_s = event.two_faced && to % 2 == 1 ? -event.time_s : event.time_s;
    header.second += static_cast<std::uint32_t>(std::llround(off_s));
    const int off_ms = saturate<int>(1e3 * (off_s - std::round(off_s)));
    if (auto& time = opened.guest_pass->time) time = {time->least_ms + off_ms, time->most_ms + off_ms};
    return sealer_->seal(to, header, link::encode_pass(*opened.guest_pass));
  }
  link::GuestRequest request = opened.guest_request.value_or(link::GuestRequest{});
  request.rangings = hal::kRangingsPerSecond * link::kRangingPeriodS;
  request.wants_predictions = header.terms.has_signal = header.terms.warns = header.terms.wanted = true;
  Bytes body =
      link::encode_message({.withholds_grid = true, .requests = {true, true, ~0U, ~0U}}, header.second);
  excess_bytes_ = body.size();
  ByteWriter(body).put_bytes(link::encode_request(request));
  return sealer_->seal(to, header, body);
}

Bytes Forger::alter(DeviceId to, ByteView datagram, double time_s) {
  const std::optional<int> event = world_.device(id_).latest_event(world::EventKind::kForge, time_s);
  if (!event) excess_bytes_ = 0;
  if (event && !sealer_) sealer_.emplace(id_, link::shared_keyring(network_key(world_), id_));
  for (const link::Section& section : link::bulk_sections(event ? datagram : ByteView())) {
    if (section.type == link::SectionType::kParcel)
      return alter_parcel(to, section.content, world_.scenario().events[*event].bulletins, time_s);
  }
  const std::optional<link::Opened> opened = event ? sealer_->read(to, datagram) : std::nullopt;
  // Each fast beacon poses as a newcomer's, whose news would stand for no others.
  if (opened && opened->header.is_beacon && opened->header.terms.demand == 0 &&
      world_.scenario().events[*event].beacons == world::Beacons::kFast) {
    link::Header header = opened->header;
    header.terms.ranging = header.terms.partners = 0;
    return sealer_->seal(to, header, {});
  }
  if (opened && (opened->guest_request || opened->guest_pass))
    return alter_guest_terms(to, *opened, world_.scenario().events[*event]);
  if (!opened || !opened->message || world::spoils_only_bulletins(world_.scenario().events[*event]))
    return {datagram.begin(), datagram.end()};

  // A multicast has one face for all, so it changes with the second.
  const std::uint32_t second = opened->header.second;
  const bool opposite = world_.scenario().events[*event].two_faced && (to == 0 ? second : to) % 2 == 1;
  Forged& latest = latest_[opposite ? 1 : 0];
  if (Bytes honest = link::encode_message(*opened->message, second); honest != latest.honest) {
    const Lie lie{world_, *event, id_, time_s, opposite ? -1.0 : 1.0};
    latest = {std::move(honest), link::encode_message(forge(lie, *opened->message), second)};
  }
  excess_bytes_ = std::max(latest.forged.size(), latest.honest.size() + excess_bytes_) - latest.honest.size();
  return sealer_->seal(to, opened->header, latest.forged);
}

}  // namespace canopy::run
