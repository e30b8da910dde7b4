#include "run/ranging_sessions.h"

namespace canopy::run {

bool RangingSessions::admits(DeviceId peer, double time_s) {
  const std::optional<int>& most = world_.scenario().ranging.partners;
  if (!most) return true;
  std::erase_if(sessions_, [&](const auto& entry) {
    const auto& [partner, session] = entry;
    return time_s - session.used_s > kIdleS || world_.device(id_).started_s(time_s) > session.opened_s ||
           (world_.has_device(partner) && world_.device(partner).started_s(time_s) > session.opened_s);
  });
  return sessions_.contains(peer) || std::ssize(sessions_) < *most;
}

bool RangingSessions::use(DeviceId peer, double time_s) {
  if (!world_.scenario().ranging.partners) return true;
  if (!world_.can_range(id_, peer, time_s) ||
      (world_.has_device(peer) && !world_.can_range(peer, id_, time_s)))
    return false;
  Session& session = sessions_.try_emplace(peer, Session{time_s, time_s}).first->second;
  session.used_s = std::max(session.used_s, time_s);
  return time_s >= session.opened_s + kSetUpS;
}

void RangingSessions::refused(DeviceId peer, double asked_s) {
  constexpr double kRoundingS = 1e-4;  // of a time that has crossed to another machine and back
  const auto found = sessions_.find(peer);
  if (found != sessions_.end() && std::abs(found->second.opened_s - asked_s) < kRoundingS)
    sessions_.erase(found);
}

}  // namespace canopy::run
