#include "daemon/keys/id_sets.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "link/identity/member_list.h"

namespace canopy::daemon {

Ids united(std::span<const DeviceId> a, std::span<const DeviceId> b) {
  Ids both;
  std::ranges::set_union(a, b, std::back_inserter(both));
  return both;
}

Ids common(std::span<const DeviceId> a, std::span<const DeviceId> b) {
  Ids both;
  std::ranges::set_intersection(a, b, std::back_inserter(both));
  return both;
}

Ids without(std::span<const DeviceId> ids, std::span<const DeviceId> left_out) {
  Ids rest;
  std::ranges::set_difference(ids, left_out, std::back_inserter(rest));
  return rest;
}

Runs runs_of(std::span<const DeviceId> ids) {
  Runs runs;
  for (const DeviceId id : ids) {
    if (runs.empty() || runs.back().second + 1 != id) runs.emplace_back(id, id);
    runs.back().second = id;
  }
  return runs;
}

Ids ids_in(const Runs& runs) {
  Ids ids;
  for (const auto& [first, last] : runs) {
    require_room_for(ids.size() + (last - first) + 1);
    for (std::uint64_t id = first; id <= last; ++id) ids.push_back(static_cast<DeviceId>(id));
  }
  if (!std::ranges::is_sorted(ids)) std::ranges::sort(ids);
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  return ids;
}

Runs::value_type parse_run(const std::string& word) {
  const char* const end = word.data() + word.size();
  DeviceId first = 0;
  std::from_chars_result result = std::from_chars(word.data(), end, first);
  DeviceId last = first;
  if (result.ec == std::errc() && result.ptr != end && *result.ptr == '-') {
    result = std::from_chars(result.ptr + 1, end, last);
  }
  if (result.ec != std::errc() || result.ptr != end || first == 0 || last < first) {
    throw InputError(fmt::format("'{}' is not an id from 1 to {}, or a range like 1-40000", word,
                                 std::numeric_limits<DeviceId>::max()));
  }
  return {first, last};
}

Ids parse_ids(std::span<const std::string> words) {
  Runs runs;
  std::ranges::transform(words, std::back_inserter(runs), parse_run);
  return ids_in(runs);
}

std::string ids_text(std::span<const DeviceId> ids) {
  std::string text;
  for (const auto& [first, last] : runs_of(ids)) {
    text += (text.empty() ? "" : ",") + std::to_string(first);
    if (last != first) text += "-" + std::to_string(last);
  }
  return text;
}

std::string first_few(std::span<const DeviceId> ids) {
  constexpr std::size_t kMostNamed = 8;
  return fmt::format("{}{}", fmt::join(ids.first(std::min(ids.size(), kMostNamed)), ", "),
                     ids.size() > kMostNamed ? " and more" : "");
}

void require_room_for(std::size_t ids) {
  if (ids > link::kMaxMembers)
    throw InputError(fmt::format("a network has at most {} ids, the revoked included", link::kMaxMembers));
}

}  // namespace canopy::daemon
